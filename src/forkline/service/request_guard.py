"""A client's change takes effect at most once, and never after a definite reply to it.

Each kind of change has a log, in the value that it changes or in a key that its commit compares.
A request commits only if it thereby becomes the entry at its position. A definite reply requires
that position to be taken, so a request that changes nothing, or is refused, also adds an entry.
Every other copy, whether in a socket, in a retry loop or on its way to the store, then finds the
position taken.

A request without an ID has no copy on another node. Its position is the end of the log at its last
attempt to commit, and advances when another request is found there.
"""

from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace

from forkline.errors import (
    ForklineError,
    OverloadedError,
    RequestDroppedError,
    RequestExpiredError,
    RequestSupersededError,
    UnavailableError,
)
from forkline.metadata.model import ChangeKind, Node, RequestLog, RequestLogs, Run
from forkline.metadata.registry import MEMBERSHIP_KEY, MembershipChange
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.rpc.node_context import NodeContext
from forkline.schema import REQUEST_ID_HEADER
from forkline.service.request_ids import KEY_SIZE, parse_request_id

T = TypeVar("T")

MAX_LOGGED_KEYS = 64
_REFUSAL_KEY = b""


@dataclass(frozen=True)
class ChangeRequest:
    """How a change arrived. `content` tells apart different requests that reuse one ID."""

    request_id: str | None = None
    content: bytes = b""
    has_client_left: Callable[[], bool] = lambda: False


REQUEST_WITHOUT_ID = ChangeRequest()


class RequestGuard(ABC):
    """The state of one request on one node, across the node's retries."""

    def __init__(
        self, context: NodeContext, kind: ChangeKind, request: ChangeRequest, run_id: str = ""
    ) -> None:
        self.has_taken_effect = False  # according to the last log that was read
        self._context = context
        self._kind = kind
        self._request = request
        self._run_id = run_id
        self._has_proposed_change = False
        self._position: int | None = None
        if request.request_id is None:
            self._key = context.rng.randbytes(KEY_SIZE)
        else:
            self._position, self._key = parse_request_id(
                context, run_id, kind, request.request_id, request.content
            )

    async def run_attempt(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Return the result of `attempt`. Raise its refusal once no copy can take effect."""
        try:
            return await attempt()
        except OverloadedError as error:
            if self._has_proposed_change:
                raise UnavailableError(str(error)) from None
            raise
        except ForklineError as error:
            if error.status >= 500 or isinstance(error, UnavailableError | RequestSupersededError):
                raise
            await self._take_position(_REFUSAL_KEY)
            if not self.has_taken_effect:
                raise
        return await attempt()  # The refusal may be due to the effect of another copy.

    @abstractmethod
    async def _modify_logs(self, change: Callable[[RequestLogs], RequestLogs]) -> RequestLogs:
        """Apply `change` atomically, and return the logs."""

    async def _take_position(self, key: bytes) -> None:
        """Log `key` unless the request's position is taken, and set `has_taken_effect`."""
        if self._position is not None:
            logs = await self._modify_logs(lambda logs: self._append_key(logs, key))
            if not self._find_own_entry(logs):
                self._require_known_outcome(self._get_log(logs))

    def _get_log(self, logs: RequestLogs) -> RequestLog:
        log = logs.get(self._kind, RequestLog())
        if self._position is not None and self._position > log.count:
            raise self._build_expiry_error("the metadata store is older than this request")
        return log

    def _find_own_entry(self, logs: RequestLogs) -> bool:
        self.has_taken_effect = self._key in self._get_log(logs).keys
        return self.has_taken_effect

    def _log_request(self, logs: RequestLogs, *, has_effect: bool) -> RequestLogs:
        """Return the logs to commit with the change, or raise if it must not be committed."""
        if has_effect:
            self._admit_change(self._get_log(logs))
        return self._append_key(logs, self._key)

    def _admit_change(self, log: RequestLog) -> None:
        if self._request.has_client_left():
            raise RequestDroppedError(
                "the change was dropped, because the client has closed its side of the connection"
            )
        self._require_known_outcome(log)
        if self._request.request_id is None:
            self._position = log.count
        elif self._position != log.count:
            raise RequestSupersededError(
                f"{REQUEST_ID_HEADER} {self._request.request_id!r} precedes another change or a "
                "refusal. This request has had no effect; repeat it with a new ID"
            )
        self._has_proposed_change = True

    def _append_key(self, logs: RequestLogs, key: bytes) -> RequestLogs:
        if (log := self._get_log(logs)).count != self._position:
            return logs
        return logs | {self._kind: RequestLog(log.count + 1, (*log.keys, key)[-MAX_LOGGED_KEYS:])}

    def _require_known_outcome(self, log: RequestLog) -> None:
        if self._position is not None and self._position < log.count - len(log.keys):
            count = log.count - self._position
            raise self._build_expiry_error(f"{count} changes have been made since this request")

    def _build_expiry_error(self, cause: str) -> RequestDroppedError:
        error_class = RequestExpiredError if self._request.request_id else RequestDroppedError
        return error_class(f"{cause}, so whether an earlier attempt took effect is unknown")


class RunRequestGuard(RequestGuard):
    """Guards a change of one run, whose value holds the log."""

    def __init__(
        self,
        context: NodeContext,
        kind: ChangeKind,
        request: ChangeRequest,
        run_id: str,
        runs: ConfirmedRuns,
    ) -> None:
        super().__init__(context, kind, request, run_id)
        self._runs = runs

    def wrap_change(self, change: Callable[[Run], Run]) -> Callable[[Run], Run]:
        """Return `change` for `modify_run`. A request has one such change."""

        def change_once(run: Run) -> Run:
            if self._find_own_entry(run.request_logs):
                return run
            changed = change(run)
            logs = self._log_request(changed.request_logs, has_effect=changed != run)
            return replace(changed, request_logs=logs)

        return change_once

    async def _modify_logs(self, change: Callable[[RequestLogs], RequestLogs]) -> RequestLogs:
        run = await self._runs.modify_run(
            self._run_id, lambda run: replace(run, request_logs=change(run.request_logs))
        )
        return run.request_logs


class ClusterRequestGuard(RequestGuard):
    """Guards a change of a node or of many runs. Its commits compare the key of the log."""

    def wrap_change(self, change: Callable[[dict[str, Node]], Node]) -> MembershipChange:
        """Return `change` for `modify_membership`."""

        def change_once(
            nodes: dict[str, Node], logs: RequestLogs
        ) -> tuple[Node, RequestLogs] | None:
            if self._find_own_entry(logs):
                return None
            node = change(nodes)
            changed_logs = self._log_request(logs, has_effect=node != nodes[node.name])
            return None if changed_logs == logs else (node, changed_logs)

        return change_once

    async def read_conditions(self) -> Mapping[str, int]:
        """Return the revisions to compare in one commit of a request that makes several."""
        logs, revision = await self._context.registry.read_cluster_requests()
        if self._find_own_entry(logs):
            raise RequestExpiredError(
                "another copy of this request has finished; its reply is lost"
            )
        self._admit_change(self._get_log(logs))
        return {MEMBERSHIP_KEY: revision}

    async def log_completion(self) -> None:
        """Make the commits of all copies fail that rely on `read_conditions`."""
        await self._take_position(self._key)

    async def _modify_logs(self, change: Callable[[RequestLogs], RequestLogs]) -> RequestLogs:
        return await self._context.registry.modify_cluster_requests(change)
