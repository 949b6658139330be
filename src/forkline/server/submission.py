"""`POST /v1/runs/{run_id}/records`, the hot path."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager
from functools import partial
from itertools import chain, islice

import msgspec

from forkline.errors import InvalidRecordError, OverloadedError, RunSealedError, UnavailableError
from forkline.records.encoding import split_records
from forkline.records.ingest import parse_body
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.record_limits import MAX_BODY_SIZE
from forkline.replication.appender import PART_BYTES
from forkline.schema import Acknowledgement, StagedPart
from forkline.server.body_parser import BodyParser
from forkline.server.error_redaction import redact_run_ids
from forkline.server.http.decompression import iterate_decompressed
from forkline.server.http.http_context import ConvertedRequests, HttpRequest
from forkline.server.http.http_limits import SMALL_BODY_BYTES
from forkline.server.http.responses import Response, build_problem_response
from forkline.server.metrics import Metrics
from forkline.service.run_service import RunService


class Submitter:
    """Parses submissions and answers them once `RunService` has made them durable."""

    def __init__(self, runs: RunService, metrics: Metrics, max_buffered_bytes: int) -> None:
        self._runs = runs
        self._metrics = metrics
        self._parser = BodyParser(max_buffered_bytes)
        self.lock_run = self._parser.lock_run
        # The buffer budget of the connections counts only compressed bytes.
        self._max_decompressed_bytes = max_buffered_bytes
        self._decompressed_size = 0  # of the requests in progress

    def get_run_headers(self, run_id: str) -> bytes:
        """Name the nodes that take the run's records, if they have changed since its creation."""
        urls = self._runs.moved_urls.get(run_id)
        return f"Forkline-Urls: {urls}\r\n".encode() if urls else b""

    def submit_small_body(
        self, request: HttpRequest, body: bytes, respond: Callable[[Response], None]
    ) -> None:
        """Submit `body` at once, with no task or timer."""
        self._metrics.count_submission(len(body))
        try:
            records = parse_body(body)
            future = self._runs.submit(request.resource_id, records)
        except Exception as error:
            respond(_build_error_response(request.resource_id, error))
        else:
            record_ids = _get_record_ids(records)
            future.add_done_callback(
                partial(self._send_response, respond, request.resource_id, record_ids)
            )

    def submit_converted(self, requests: ConvertedRequests) -> bool:
        """Submit `requests` together. Each gets the response that it would get alone.

        Returns False if all were refused at once for overload.
        """
        self._metrics.count_submission(requests.body_size)
        future = self._submit_range(requests, requests.records, 0, requests.request_count)
        return not (future.done() and isinstance(_get_error(future), OverloadedError))

    def _submit_range(
        self, requests: ConvertedRequests, records: bytes, start: int, end: int
    ) -> "asyncio.Future[None]":
        count = requests.records_each * (end - start)
        try:
            future = self._runs.submit(requests.run_id, [records], count, requests.arrival_times)
        except Exception as error:
            future = asyncio.get_running_loop().create_future()
            future.set_exception(error)
        future.add_done_callback(partial(self._respond_range, requests, records, start, end))
        return future

    def _respond_range(
        self,
        requests: ConvertedRequests,
        buffer: bytes,
        start: int,
        end: int,
        future: "asyncio.Future[None]",
    ) -> None:
        error, respond = _get_error(future), requests.respond
        if error is None:
            self._metrics.count_acknowledged_records(requests.records_each * (end - start))
            respond(start, end, None)
            return
        # The run's score policy refuses a submission as a whole, before it stores any of it.
        must_split = isinstance(error, InvalidRecordError) and end - start > 1
        if not must_split and not isinstance(error, RunSealedError):
            respond(start, end, _build_error_response(requests.run_id, error))
            return
        late_ids = set(error.late_record_ids if isinstance(error, RunSealedError) else ())
        remaining_records = iter(split_records(buffer))
        for index in range(start, end):
            records = list(islice(remaining_records, requests.records_each))
            if must_split:
                self._submit_range(requests, b"".join(records), index, index + 1)
            else:
                record_ids = _get_record_ids(records)
                own_late_ids = [item for item in dict.fromkeys(record_ids) if item in late_ids]
                response = self._build_response(requests.run_id, record_ids, own_late_ids)
                respond(index, index + 1, response)

    async def submit_body(self, request: HttpRequest, body: bytes) -> Response:
        """Submit a body that is large or compressed."""
        async with self._decompress_body(request, body) as content:
            if len(content) <= SMALL_BODY_BYTES and request.content_encoding:
                response: asyncio.Future[Response] = asyncio.get_running_loop().create_future()
                self.submit_small_body(request, content, response.set_result)
                return await asyncio.shield(response)
            records, record_ids = await self._parse_large_body(request.resource_id, content)
            try:
                await self._runs.submit(request.resource_id, records)
            except RunSealedError as error:
                return self._build_response(request.resource_id, record_ids, error.late_record_ids)
            return self._build_response(request.resource_id, record_ids, [])

    async def stage_body(self, request: HttpRequest, body: bytes) -> Response:
        """Store `body` as a part of a transaction."""
        async with self._decompress_body(request, body) as content:
            records, record_ids = await self._parse_large_body(request.resource_id, content)
            part_id = await self._runs.stage_part(request.resource_id, records)
        response = Response(msgspec.json.encode(StagedPart(part_id, record_ids)))
        response.headers += self.get_run_headers(request.resource_id)
        return response

    async def commit_parts(self, run_id: str, part_ids: list[str]) -> None:
        """Add the records of all parts to the run, or raise as a submission of them would."""
        try:
            record_count = await self._runs.commit_parts(run_id, part_ids)
        except RunSealedError as error:
            self._metrics.count_late_records(len(error.late_record_ids))
            raise
        self._metrics.count_acknowledged_records(record_count)

    @asynccontextmanager
    async def _decompress_body(self, request: HttpRequest, body: bytes) -> AsyncIterator[bytes]:
        """Yield the content of `body`. Until the exit, it counts toward the budget."""
        if not request.content_encoding:
            yield body
            return
        pieces, size, max_bytes = [], 0, self._max_decompressed_bytes
        try:
            for piece in iterate_decompressed(body, request.content_encoding, MAX_BODY_SIZE):
                pieces.append(piece)
                size += len(piece)
                self._decompressed_size += len(piece)
                if size > SMALL_BODY_BYTES and self._decompressed_size > max_bytes:
                    raise OverloadedError(
                        f"decompressed bodies exceed the budget of {max_bytes} bytes"
                    )
                await asyncio.sleep(0)
            body = b"".join(pieces)
            pieces.clear()
            yield body
        finally:
            self._decompressed_size -= size

    async def _parse_large_body(self, run_id: str, body: bytes) -> tuple[list[bytes], list[str]]:
        """Return the stored records and their IDs. Other requests run between the steps."""
        self._metrics.count_submission(len(body))
        parts, record_ids = await self._parse_in_slices(run_id, body)
        if len(parts) > 1:
            await self._check_parts(run_id, parts)
        return list(chain.from_iterable(parts)), record_ids

    async def _parse_in_slices(
        self, run_id: str, body: bytes
    ) -> tuple[list[list[bytes]], list[str]]:
        """Return the stored records in parts of about `PART_BYTES`, and their IDs."""
        parts: list[list[bytes]] = [[]]
        part_size = 0
        record_ids: list[str] = []
        async for records in self._parser.iterate_slices(run_id, body):
            if part_size >= PART_BYTES:
                parts.append([])
                part_size = 0
            parts[-1] += records
            part_size += sum(map(len, records))
            record_ids += _get_record_ids(records)
        return parts, record_ids

    async def _check_parts(self, run_id: str, parts: list[list[bytes]]) -> None:
        """Refuse the whole request before its first part is stored, if the run refuses any part."""
        policy, first_index = await self._runs.get_score_policy(run_id), 0
        for records in parts:
            policy.check_records(records, first_index)
            first_index += len(records)
            await asyncio.sleep(0)

    def _send_response(
        self,
        respond: Callable[[Response], None],
        run_id: str,
        record_ids: list[str],
        future: "asyncio.Future[None]",
    ) -> None:
        error = _get_error(future)
        if error is None:
            respond(self._build_response(run_id, record_ids, []))
        elif isinstance(error, RunSealedError):
            respond(self._build_response(run_id, record_ids, error.late_record_ids))
        else:
            respond(_build_error_response(run_id, error))

    def _build_response(self, run_id: str, record_ids: list[str], late_ids: list[str]) -> Response:
        if not late_ids:
            self._metrics.count_acknowledged_records(len(record_ids))
            response = build_acknowledgement(
                record_ids, not record_ids and self._runs.has_auto_seal(run_id)
            )
            response.headers += self.get_run_headers(run_id)
            return response
        self._metrics.count_late_records(len(late_ids))
        message = (
            f"the run is sealed; {len(late_ids)} of the records are stored as late records, "
            "outside the result"
        )
        error = RunSealedError(message, record_ids=record_ids, late_record_ids=late_ids)
        return build_problem_response(error)


def build_acknowledgement(record_ids: list[str], auto_seal: bool = False) -> Response:
    """Return the response to a submission whose records are all in the run."""
    return Response(msgspec.json.encode(Acknowledgement(record_ids, auto_seal)))


def _build_error_response(run_id: str, error: BaseException) -> Response:
    return build_problem_response(redact_run_ids(error, run_id.__eq__))


def _get_error(future: "asyncio.Future[None]") -> BaseException | None:
    return UnavailableError("the node is stopping") if future.cancelled() else future.exception()


def _get_record_ids(records: Iterable[bytes]) -> list[str]:
    return [record[:RECORD_ID_SIZE].hex() for record in records]
