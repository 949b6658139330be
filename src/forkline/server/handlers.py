"""Request handlers. Each docstring is its operation's description in the OpenAPI document."""

import asyncio
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing, nullcontext, suppress
from dataclasses import dataclass, field
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from forkline.backup_schema import (
    ArchivedRunRestoration,
    ClusterId,
    RestoreCompletion,
    RestoredRunRequest,
    RunRestoration,
    SegmentRestoration,
    UnixTime,
    UploadId,
)
from forkline.cluster_schema import LossAcceptance
from forkline.errors import ForklineError, OverloadedError, RunSealedError
from forkline.gates.exports import build_export_marks
from forkline.importers.model.run_labels import build_submission_options
from forkline.records.export_ids import format_export_id
from forkline.records.ingest import parse_body
from forkline.records.record_limits import ID_EXPORT_FIELD
from forkline.schema import (
    AMENDED_LABEL,
    ARCHIVE_TYPE,
    NDJSON_TYPE,
    ORIGINAL_LABEL,
    RECORD_COUNT_HEADER,
    REQUEST_ID_HEADER,
    CommitRequest,
    RequestId,
    RunEdit,
)
from forkline.server.access import AccessPolicy
from forkline.server.export_stream import iterate_export_chunks
from forkline.server.http.http_context import HttpRequest
from forkline.server.http.http_limits import MAX_CONCURRENT_EXPORTS, RESERVED_GATE_EXPORTS
from forkline.server.http.responses import (
    NO_CONTENT,
    Response,
    build_json_response,
    format_content_headers,
)
from forkline.server.metrics import METRICS_TYPE, Metrics
from forkline.server.request_documents import MAX_INLINE_BYTES, DocumentDecoder
from forkline.server.submission import Submitter
from forkline.service.cluster_service import ClusterService
from forkline.service.request_guard import ChangeRequest
from forkline.service.run_service import RunService
from forkline.utils.concurrency import limit_duration

# Below Prometheus's default scrape timeout of 10 s: a scrape must succeed during an outage.
LATE_COUNT_TIMEOUT_SECONDS = 2.0
_SCRAPE_STATUS_TIMEOUT_SECONDS = 5.0
# Clients before 0.3.0 cannot ask for `raw`, and their backups and amendments would store the marks.
_UNMARKED_EXPORT_USER_AGENT = b"forkline"


@dataclass(kw_only=True)
class Backend:
    """What handlers use."""

    node_name: str
    access: AccessPolicy  # for the runs that a request reads and its path does not name
    runs: RunService
    cluster: ClusterService
    metrics: Metrics
    submitter: Submitter
    openapi_document: bytes
    export_count: int = 0
    documents: DocumentDecoder = field(default_factory=DocumentDecoder)


class MissingWorkersQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    limit: Annotated[int, Meta(ge=0, le=10**9)] | None = None


class ReadinessQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    keep_endpoints: bool = False


class RestoreQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    created_at: UnixTime


class SegmentsQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    cluster_id: ClusterId


class SegmentList(msgspec.Struct, frozen=True):
    segments: list[str]


class ChangesQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    cursor: Annotated[str, Meta(pattern=r"^([0-9a-f]{32}-[0-9]{1,18}-[0-9a-f]{16})?$")] = ""


class ArchiveQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    content: Literal["records", "roster"] = "records"


class UploadQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    upload_id: UploadId
    offset: Annotated[int, Meta(ge=0, le=2**40)]


class SealOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The body of `POST /v1/runs/{run_id}/seal`."""

    allow_incomplete: bool = False


class RecordCount(msgspec.Struct, frozen=True):
    record_count: int


class Status(msgspec.Struct, frozen=True):
    status: Literal["ok"]


_OK = build_json_response(Status("ok"))


def _authorize_amendment(
    backend: Backend, request: HttpRequest, labels: Mapping[str, str | None]
) -> None:
    """An amendment replaces the runs that its `labels` name in everyone's rankings and trends."""
    if run_ids := list(filter(None, map(labels.get, (AMENDED_LABEL, ORIGINAL_LABEL)))):
        backend.access.authorize_request(request.head, "operate", run_ids)


async def create_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Create a run (201), or confirm that it exists with this configuration (200)."""
    config, roster_records = await backend.documents.decode_run_request(body)
    _authorize_amendment(backend, request, config.labels)
    run, is_created = await backend.runs.create_run(request.resource_id, config, roster_records)
    return build_json_response(run, 201 if is_created else 200)


async def get_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get a run's configuration and progress, without a reduce."""
    return build_json_response(await backend.runs.get_run(request.resource_id))


async def get_submission_options(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the options of a run that decide which records an importer writes."""
    run = await backend.runs.get_run(request.resource_id)
    return build_json_response(build_submission_options(run))


async def get_roster(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the IDs of the workers that a run expects."""
    return Response(await backend.runs.get_roster(request.resource_id))


async def get_missing_workers(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the workers of a run's roster that have no record, and those that are not on it."""
    limit = request.query.limit
    return Response(await backend.runs.get_missing_workers(request.resource_id, limit))


async def issue_run_request_id(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get an ID with which one change of a run can be repeated, and takes effect at most once."""
    return build_json_response(RequestId(await backend.runs.issue_request_id(request.resource_id)))


async def edit_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Set or remove labels of a run, which may be sealed."""
    edit = await backend.documents.decode_body(body, RunEdit)
    _authorize_amendment(backend, request, edit.labels)
    change = _describe_change(request, body)
    run = await backend.runs.edit_labels(request.resource_id, edit.labels, change)
    return build_json_response(run)


async def list_runs(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """List one page of the runs that match every filter, with the scores of the sealed ones."""
    query = request.query
    page = await backend.runs.list_runs(query.parse_filter(), query.limit, query.cursor)
    return build_json_response(page)


async def delete_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Delete a run and its records. An open run is aborted. Its ID cannot be used again."""
    await backend.runs.delete_run(request.resource_id, _describe_change(request, body))
    return NO_CONTENT


async def pin_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Exempt a run from retention. It can still be deleted by request."""
    await backend.runs.set_pinned(request.resource_id, True, _describe_change(request, body))
    return NO_CONTENT


async def unpin_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Let retention delete a run again, at once if its period has ended."""
    await backend.runs.set_pinned(request.resource_id, False, _describe_change(request, body))
    return NO_CONTENT


async def begin_restore(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Create a run of a backup, unless it exists. It serves clients once its restore finishes."""
    config, roster_records = await backend.documents.decode_run_request(body, RestoredRunRequest)
    run_id, created_at = request.resource_id, request.query.created_at
    run = await backend.runs.begin_restore(run_id, config, roster_records, created_at)
    return build_json_response(run)


async def get_run_content(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the IDs of a run's records and late records, and its sealed result, for a restore."""
    return build_json_response(await backend.runs.get_content(request.resource_id))


async def restore_records(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Store records of a backup, as late records if the run is sealed. No quota applies."""
    with suppress(RunSealedError):
        records = await asyncio.to_thread(parse_body, body)
        await backend.runs.restore_records(request.resource_id, records)
    return NO_CONTENT


async def finish_restore(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Give a run that is being restored its labels and pin, and let it serve clients."""
    completion = await backend.documents.decode_body(body, RestoreCompletion)
    await backend.runs.finish_restore(
        request.resource_id, completion, _describe_change(request, body)
    )
    return NO_CONTENT


async def restore_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Give an open run the times of a backup, and seal it with the backup's result, if any."""
    restoration = await backend.documents.decode_body(body, RunRestoration)
    await backend.runs.restore_run(
        request.resource_id, restoration, _describe_change(request, body)
    )
    return NO_CONTENT


async def list_segments(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """List the segments of a cluster's metadata in this cluster's bucket, the newest first."""
    return build_json_response(
        SegmentList(await backend.runs.list_segments(request.query.cluster_id))
    )


async def restore_segment(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Create those runs of a segment that the cluster lacks. Their archives stay in the bucket."""
    restoration = await backend.documents.decode_body(body, SegmentRestoration)
    return build_json_response(await backend.runs.restore_segment(restoration))


async def get_run_versions(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get a run with the versions of its pin, labels and losses, which a backup compares."""
    return build_json_response(await backend.runs.get_run_versions(request.resource_id))


async def list_changes(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """List the runs that may have changed since the reply with `cursor`."""
    return build_json_response(await backend.runs.list_changes(request.query.cursor))


async def download_archive(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the archive file of a sealed run's records or roster."""
    archive = await backend.runs.open_archive(request.resource_id, request.query.content)
    chunks = _iterate_in_slot(backend, archive)
    return Response(await anext(chunks, b""), 200, format_content_headers(ARCHIVE_TYPE), chunks)


async def upload_archive(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Store the body as the bytes at `offset` of an archive of a backup."""
    query = request.query
    await backend.runs.write_upload(request.resource_id, query.upload_id, query.offset, body)
    return NO_CONTENT


async def restore_archived_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Create a sealed run of a backup from its uploaded archives."""
    restoration = await backend.documents.decode_body(body, ArchivedRunRestoration)
    await backend.runs.restore_archived_run(request.resource_id, restoration)
    return NO_CONTENT


async def submit_records(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Submit one JSON record, a JSON array, NDJSON or an encoded Partial. A retry is safe."""
    return await backend.submitter.submit_body(request, body)


async def stage_part(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Store records as a part of a transaction. They count only after its commit."""
    return await backend.submitter.stage_body(request, body)


async def commit_parts(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Add the records of all parts of a transaction to the run, or none. A retry is safe."""
    lock = backend.submitter.lock_run(request.resource_id, len(body))
    async with lock if len(body) > MAX_INLINE_BYTES else nullcontext():
        commit = await backend.documents.decode_body(body, CommitRequest)
    await backend.submitter.commit_parts(request.resource_id, commit.part_ids)
    return NO_CONTENT


async def get_result(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the sealed result, or a provisional one that holds every acknowledged record."""
    includes_ids = request.query.include == "record_ids"
    overrides = request.query.parse_overrides()
    return Response(await backend.runs.get_result(request.resource_id, includes_ids, overrides))


async def seal_run(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Seal a run and return its result, which is the same on every node forever."""
    options = await backend.documents.decode_body(body, SealOptions)
    change = _describe_change(request, body)
    return Response(await backend.runs.seal(request.resource_id, options.allow_incomplete, change))


async def get_explanation(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the causes of the interval's width, and the changes that would narrow it."""
    overrides = request.query.parse_overrides()
    return Response(await backend.runs.get_explanation(request.resource_id, overrides))


async def get_survey(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get what a gate must know of a run's records beyond its result."""
    return Response(await backend.runs.get_survey(request.resource_id))


async def compare_runs(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the estimate of one run minus that of another, with an interval and a verdict."""
    run_ids, overrides = (
        (request.resource_id, request.other_run_id),
        request.query.parse_overrides(),
    )
    return Response(await backend.runs.compare_runs(*run_ids, overrides))


async def evaluate_gate(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Decide whether a run's score is within given bounds."""
    query = request.query
    run_ids = [request.resource_id, *filter(None, [request.other_run_id])]
    overrides, gate = query.parse_overrides(), query.parse_gate()
    return Response(await backend.runs.evaluate_gate(run_ids, overrides, gate))


async def evaluate_difference_gate(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Decide whether the score of one run minus that of another is within given bounds."""
    return await evaluate_gate(backend, request, body)


async def export_records(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Export a run's records as NDJSON, marked in their metadata if the run is incomplete."""
    return await _start_export(backend, request, is_late=False)


async def export_late_records(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Export the records that arrived after the seal, as NDJSON."""
    return await _start_export(backend, request, is_late=True)


async def count_late_records(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Count the distinct records that arrived after the seal."""
    return build_json_response(
        RecordCount(await backend.runs.count_late_records(request.resource_id))
    )


async def get_cluster(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get the state and storage of every node."""
    return build_json_response(await backend.cluster.get_status())


async def issue_cluster_request_id(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get a request ID for one drain, undrain, removal or acceptance of losses."""
    return build_json_response(RequestId(await backend.cluster.issue_request_id()))


async def drain_node(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Place no new run on a node, and move its archives to other nodes."""
    await backend.cluster.set_draining(request.resource_id, True, _describe_change(request, body))
    return NO_CONTENT


async def undrain_node(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Let a drained node take runs again."""
    await backend.cluster.set_draining(request.resource_id, False, _describe_change(request, body))
    return NO_CONTENT


async def remove_node(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Remove a stopped node. The other nodes restore the copies of its archives."""
    await backend.cluster.remove_node(request.resource_id, _describe_change(request, body))
    return NO_CONTENT


async def initialize_cluster(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Let new nodes form a cluster. Has no effect on an initialized one."""
    await backend.cluster.initialize()
    return NO_CONTENT


async def promote_cluster(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Declare that a cluster from a backup or from copied disks has replaced its original."""
    await backend.cluster.promote()
    return NO_CONTENT


async def start_scrub(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Make every node verify its stored data in the background, and repair it from peers."""
    await backend.cluster.start_scrub()
    return NO_CONTENT


async def accept_losses(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Continue runs without their damaged disks. Their results then name those disks forever."""
    acceptance = await backend.documents.decode_body(body, LossAcceptance)
    change = _describe_change(request, body)
    return build_json_response(await backend.runs.accept_losses(acceptance, change))


async def check_health(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Succeed if the process is alive."""
    return _OK


async def check_readiness(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Succeed if the node is caught up, so that any one other node may be stopped or wiped."""
    # The query of a public route is not parsed, because probes append parameters of their own.
    keeps_endpoints = "keep_endpoints=true" in request.head.query.split("&")
    await backend.cluster.check_ready(keeps_endpoints=keeps_endpoints)
    return _OK


async def get_metrics(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get this node's metrics in the Prometheus text format."""
    try:
        async with limit_duration(_SCRAPE_STATUS_TIMEOUT_SECONDS, "the cluster status"):
            cluster = await backend.cluster.get_status()
    except ForklineError:
        cluster = None
    exposition = backend.metrics.render_exposition(backend.node_name, cluster)
    return Response(exposition, headers=format_content_headers(METRICS_TYPE))


async def get_openapi(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get this document."""
    return Response(backend.openapi_document)


def _describe_change(request: HttpRequest, body: bytes) -> ChangeRequest:
    request_id = request.head.headers.get(REQUEST_ID_HEADER.lower().encode())
    return ChangeRequest(
        None if request_id is None else request_id.decode("latin-1"),
        msgspec.msgpack.encode((request.route_name, request.resource_id, body)),
        request.has_client_left,
    )


async def _start_export(backend: Backend, request: HttpRequest, is_late: bool) -> Response:
    marks = {}
    user_agent = request.head.headers.get(b"user-agent")
    if not request.query.raw and user_agent != _UNMARKED_EXPORT_USER_AGENT:
        # Read before the records: a run that is sealed in between is still marked as open.
        run = await backend.runs.get_run(request.resource_id)
        late_count = None
        if run.has_late_records and not is_late:
            with suppress(ForklineError):  # the export needs neither etcd nor the late records
                async with limit_duration(LATE_COUNT_TIMEOUT_SECONDS, "the count of late records"):
                    late_count = await backend.runs.count_late_records(run.run_id)
        marks = build_export_marks(run, is_late, late_count)
    selections = await backend.runs.select_export(request.resource_id, is_late)
    _require_export_slot(backend, request.query.for_gate)  # A refusal should not cost a count.
    record_count, digest = await backend.runs.count_export(selections)
    if marks:
        marks[ID_EXPORT_FIELD] = format_export_id(record_count, digest)
    count_header = f"{RECORD_COUNT_HEADER}: {record_count}\r\n".encode()
    chunks = iterate_export_chunks(backend.runs.export_records(selections), marks)
    stream = _iterate_in_slot(backend, chunks, request.query.for_gate)
    # Reading the first chunk now lets an early failure have its own status.
    first_chunk = await anext(stream)
    return Response(first_chunk, 200, format_content_headers(NDJSON_TYPE) + count_header, stream)


def _require_export_slot(backend: Backend, is_for_gate: bool) -> None:
    max_count = MAX_CONCURRENT_EXPORTS + RESERVED_GATE_EXPORTS * is_for_gate
    if backend.export_count >= max_count:
        raise OverloadedError(f"the process serves its limit of {max_count} exports")


async def _iterate_in_slot(
    backend: Backend, chunks: AsyncGenerator[bytes, None], is_for_gate: bool = False
) -> AsyncGenerator[bytes, None]:
    """No budget counts the chunks of a stream that its client does not read, so slots do."""
    _require_export_slot(backend, is_for_gate)
    backend.export_count += 1
    try:
        async with aclosing(chunks):
            async for chunk in chunks:
                yield chunk
    finally:
        backend.export_count -= 1
