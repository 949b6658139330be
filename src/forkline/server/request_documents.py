"""Decoding of the JSON bodies other than records. None keeps the event loop busy for long."""

import asyncio
from collections.abc import Callable, Iterable
from functools import partial
from typing import TypeVar

import msgspec

from forkline.errors import InvalidRequestError
from forkline.records.formats.roster_format import encode_roster
from forkline.records.slow_calls import SlowCall
from forkline.request_validation import DocumentT, decode_document
from forkline.schema import Roster, RunConfig, RunRequest

T = TypeVar("T")

MAX_INLINE_BYTES = 16 * 1024  # journal/request-documents.md has the time that this size takes


class DocumentDecoder:
    """Decodes a small body in the event loop, and a larger one in a subprocess.

    A thread would not do: a JSON parser holds the GIL until it returns. One subprocess runs at a
    time, which bounds the memory.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    async def decode_body(self, body: bytes, document_type: type[DocumentT]) -> DocumentT:
        """Return `decode_document(body, document_type)`."""
        return await self._call_decoder(partial(decode_document, document_type=document_type), body)

    async def decode_run_request(
        self, body: bytes, request_type: type[RunRequest] = RunRequest
    ) -> tuple[RunConfig, Iterable[bytes]]:
        """Return the configuration to store, and the records of the roster."""
        is_slow = len(body) <= MAX_INLINE_BYTES and _can_expand(decode_document(body, request_type))
        return await self._call_decoder(partial(_decode_run_request, request_type), body, is_slow)

    async def _call_decoder(
        self, decode: Callable[[bytes], T], body: bytes, is_slow: bool = False
    ) -> T:
        call = SlowCall(decode, body)
        if is_slow or len(body) > MAX_INLINE_BYTES:
            async with self._lock:
                await asyncio.to_thread(call.run_in_subprocess)
        document: T = call.get_result()
        return document


def _can_expand(request: RunRequest) -> bool:
    """Return whether a few bytes of the roster can stand for many cells: repeats, or ranges."""
    if isinstance(request.roster, Roster):
        return True
    return any(isinstance(entry, dict) and "repeats" in entry for entry in request.roster or ())


def _decode_run_request(
    request_type: type[RunRequest], body: bytes
) -> tuple[RunConfig, Iterable[bytes]]:
    fields = msgspec.structs.asdict(decode_document(body, request_type))
    if (entries := fields.pop("roster")) is None:
        return RunConfig(**fields), []
    roster = encode_roster(entries)
    if fields["expected_workers"] not in (None, roster.worker_count):
        raise InvalidRequestError(
            f"invalid expected_workers={fields['expected_workers']}: the roster has "
            f"{roster.worker_count} distinct worker IDs",
            field="expected_workers",
        )
    fields |= {
        "expected_workers": roster.worker_count or None,
        "roster_digest": roster.digest,
        "planned_entry_count": roster.placeholder_count,
        "planned_cell_count": roster.cell_count,
    }
    return RunConfig(**fields), roster.records
