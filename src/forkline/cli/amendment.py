"""Copying a sealed run's records into a new run, with additions and exclusions."""

import hashlib
from collections.abc import Iterator

import msgspec

from forkline.cli.sources import download_ndjson, get_sealed_run
from forkline.cli.text import format_count, print_notice
from forkline.client import Client
from forkline.client.batches import join_lines
from forkline.client.request import build_run_path
from forkline.errors import ConflictError, InvalidRequestError, RunIncompleteError
from forkline.records.set_digest import compute_record_set_digest
from forkline.results import Result

MAX_NAMED_WORKERS = 10


class _WorkerField(msgspec.Struct):
    worker_id: str


_WORKER_DECODER = msgspec.json.Decoder(_WorkerField)


class Amendment:
    """The records of a sealed run, plus its late ones if `add_late`, minus `excluded_workers`."""

    def __init__(
        self, client: Client, run_id: str, add_late: bool, excluded_workers: frozenset[str]
    ) -> None:
        self._client = client
        self._source = get_sealed_run(client, run_id)
        self._excluded_workers = excluded_workers
        # Read once, because more may arrive while the sealed records are copied.
        self._late_lines = list(self._download_lines(late=True)) if add_late else []
        if add_late and not self._late_lines:
            print_notice(f"run {run_id} has no late records")

    def apply(self, new_run_id: str, labels: dict[str, str], allow_incomplete: bool) -> Result:
        """Create, fill and seal the new run, and return its result."""
        build_run_path(new_run_id)
        source, client = self._source, self._client
        if self._excluded_workers:
            self._check_exclusions()
        expected_workers = source.expected_workers
        client.create_run(
            new_run_id,
            confidence=source.confidence,
            expected_workers=expected_workers
            and max(1, expected_workers - len(self._excluded_workers)),
            fixed_kinds=source.fixed_kinds,
            labels=source.labels | labels | self._build_provenance(),
        )
        kept_lines = (line for line in self._iterate_lines() if not self._is_excluded(line))
        digest = compute_record_set_digest(
            client.submit_batches(new_run_id, join_lines(kept_lines))
        )
        try:
            result = client.seal(new_run_id, allow_incomplete=allow_incomplete)
        except RunIncompleteError as error:
            raise RunIncompleteError(
                f"{error}; repeat with --allow-incomplete to seal it"
            ) from None
        if result.record_set_digest != digest:
            raise ConflictError(
                f"run {new_run_id!r} holds records that are not from this amendment"
            )
        return result

    def _check_exclusions(self) -> None:
        """Refuse a misspelled worker before the new run ID is used up."""
        unseen, has_kept_record = set(self._excluded_workers), False
        for line in self._iterate_lines():
            worker_id = _WORKER_DECODER.decode(line).worker_id
            unseen.discard(worker_id)
            has_kept_record |= worker_id not in self._excluded_workers
            if has_kept_record and not unseen:
                return
        if unknown := sorted(unseen):
            raise InvalidRequestError(
                f"run {self._source.run_id!r} has no records of "
                f"{format_count(len(unknown), 'excluded worker')}: "
                f"{', '.join(map(repr, unknown[:MAX_NAMED_WORKERS]))}"
            )
        raise InvalidRequestError(f"every worker of run {self._source.run_id!r} is excluded")

    def _build_provenance(self) -> dict[str, str]:
        """Return labels that make `create_run` refuse a run from any different amendment."""
        changes = msgspec.json.encode([bool(self._late_lines), sorted(self._excluded_workers)])
        summary = ["late records added"] if self._late_lines else []
        summary.append(f"{format_count(len(self._excluded_workers), 'worker')} excluded")
        return {
            "amended_from": self._source.run_id,
            "amendment": f"{', '.join(summary)} ({hashlib.sha256(changes).hexdigest()[:12]})",
        }

    def _iterate_lines(self) -> Iterator[bytes]:
        yield from self._download_lines(late=False)
        yield from self._late_lines

    def _download_lines(self, *, late: bool) -> Iterator[bytes]:
        for lines in download_ndjson(self._client, self._source, late=late):
            yield from (line.removesuffix(b"\n") for line in lines)

    def _is_excluded(self, line: bytes) -> bool:
        excluded = self._excluded_workers
        return bool(excluded) and _WORKER_DECODER.decode(line).worker_id in excluded
