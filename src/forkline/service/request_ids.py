"""Request IDs. Each names the position at which its change must enter a `RequestLog`."""

import asyncio
import hashlib
import re
from contextlib import suppress
from typing import NamedTuple, get_args

from forkline.errors import InvalidRequestError, RequestExpiredError, UnavailableError
from forkline.metadata.model import ChangeKind, RequestLog, RequestLogs
from forkline.replication.witness.confirmation import RECALL_DELAY_SECONDS, ConfirmedRuns
from forkline.rpc.node_context import NodeContext
from forkline.schema import REQUEST_ID_HEADER

KEY_SIZE = 8
_KINDS: tuple[ChangeKind, ...] = get_args(ChangeKind)
# SCOPE-NONCE, and then the log position for each kind of change.
_REQUEST_ID = re.compile(rf"[0-9a-f]{{16}}-[0-9a-f]{{16}}(-[0-9]{{1,18}}){{{len(_KINDS)}}}")


class LogSlot(NamedTuple):
    """Where a request enters its log, and the key by which all of its copies recognize it."""

    position: int
    key: bytes


async def issue_run_request_id(context: NodeContext, runs: ConfirmedRuns, run_id: str) -> str:
    """Return an ID for one change of the run. Raises `RunNotFoundError`.

    A missing run has no log, so only this refusal keeps a delayed change from a later run of its
    ID. An existing value needs no confirmation: a position that is outdated commits nothing.
    """
    run = None
    with suppress(UnavailableError, TimeoutError):
        async with asyncio.timeout(RECALL_DELAY_SECONDS):
            run = await context.registry.find_run(run_id)
    if run is None:
        run, _ = await runs.inspect_or_recall(run_id)
    return _format_request_id(context, run_id, run.request_logs)


async def issue_cluster_request_id(context: NodeContext) -> str:
    """Return an ID for one change of a node's membership, or one acceptance of losses."""
    logs, _ = await context.registry.read_cluster_requests()
    return _format_request_id(context, "", logs)


def parse_request_id(
    context: NodeContext, run_id: str, kind: ChangeKind, request_id: str, content: bytes
) -> LogSlot:
    """Return the slot of the request with `content`. `run_id` is empty for the cluster."""
    if not _REQUEST_ID.fullmatch(request_id):
        raise InvalidRequestError(
            f"{REQUEST_ID_HEADER} must be a request_id that the cluster has issued, got "
            f"{request_id[:200]!r}"
        )
    scope, _, *positions = request_id.split("-")
    if scope != _compute_scope(context, run_id):
        raise RequestExpiredError(
            f"{REQUEST_ID_HEADER} {request_id!r} was issued for another run or cluster, or before "
            "a recovery of the metadata. Whether an earlier copy took effect is unknown"
        )
    key = hashlib.sha256(b"%b %b" % (request_id.encode(), content)).digest()[:KEY_SIZE]
    return LogSlot(int(positions[_KINDS.index(kind)]), key)


def _format_request_id(context: NodeContext, run_id: str, logs: RequestLogs) -> str:
    positions = (str(logs.get(kind, RequestLog()).count) for kind in _KINDS)
    nonce = context.rng.randbytes(KEY_SIZE).hex()
    return "-".join((_compute_scope(context, run_id), nonce, *positions))


def _compute_scope(context: NodeContext, run_id: str) -> str:
    """Return the prefix that ties a request ID to one run and one generation of the store.

    Log positions from another run or generation are not comparable.
    """
    return hashlib.sha256(context.peer_namespace + run_id.encode()).digest()[:KEY_SIZE].hex()
