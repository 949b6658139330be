"""A replica's answers to requests about its copy of the metadata."""

from forkline.concurrency import Coalescer
from forkline.errors import UnavailableError
from forkline.metadata.model import Run
from forkline.replication.quorum import Quorums
from forkline.replication.replica import Replica
from forkline.replication.witness import Witness
from forkline.replication.witness_messages import (
    CheckStore,
    CopyReply,
    ReadCopy,
    RecallRun,
    Recollection,
    WitnessReply,
    WitnessRuns,
)
from forkline.rpc.broadcast import call_replicas
from forkline.rpc.transport import Handlers

COPY_TIMEOUT_SECONDS = 0.75


class WitnessService:
    def __init__(self, replica: Replica, witness: Witness, quorums: Quorums) -> None:
        self._replica = replica
        self._witness = witness
        self._quorums = quorums
        self._recalls = Coalescer(self._recall_run)

    def get_handlers(self) -> Handlers:
        return {
            WitnessRuns: self.witness_runs,
            CheckStore: self.check_store,
            ReadCopy: self.read_copy,
            RecallRun: self.recall_run,
        }

    async def witness_runs(self, request: WitnessRuns) -> WitnessReply:
        outdated_run_ids = await self._witness.record_runs(request.runs)
        self._apply_fences(request.runs)
        return WitnessReply(self._replica.get_epochs(request.replicas), outdated_run_ids)

    async def check_store(self, request: CheckStore) -> None:
        await self._witness.check_store()

    async def read_copy(self, request: ReadCopy) -> CopyReply:
        if not self._witness.has_all_runs:  # the disk may be empty or old
            raise UnavailableError(f"{self._replica.name} is still copying the metadata")
        copy = await self._witness.read_copy(request.run_id)
        return CopyReply(self._replica.get_epochs(request.replicas), copy.run if copy else None)

    async def recall_run(self, request: RecallRun) -> Recollection:
        run = await self._recalls.get(request.run_id)
        nodes = self._replica.context.directory.nodes
        return Recollection(run, [nodes[name] for name in run.streams[0].replicas if name in nodes])

    def _apply_fences(self, runs: list[Run]) -> None:
        """Obey each stored fence. A replica that only lists forgets it on a restored store."""
        for stream in (stream for run in runs for stream in run.streams):
            if stream.state == "fenced" and self._replica.name in stream.replicas:
                self._replica.streams.observe(stream)

    async def _recall_run(self, run_id: str) -> Run:
        """Return a seal or a tombstone that is confirmed, and that no confirmed value follows."""
        run = await self._find_any_copy(run_id)
        if run is not None:
            stream = run.streams[0]
            request = ReadCopy(run_id, stream.replicas)
            replies = await self._quorums.gather(stream, request, CopyReply, COPY_TIMEOUT_SECONDS)
            copies = [reply.run for reply in replies.values()]
            run = max([run, *filter(None, copies)], key=lambda copy: copy.version)
            is_on_majority = all(copy and _has_same_outcome(copy, run) for copy in copies)
            if (
                run.state in ("sealed", "deleted")
                and run.streams[0].replicas == stream.replicas
                and (is_on_majority or not run.is_unconfirmed)
            ):
                return run
        raise UnavailableError(f"no majority of replicas has a sealed result of run {run_id!r}")

    async def _find_any_copy(self, run_id: str) -> Run | None:
        if copy := await self._witness.read_copy(run_id):
            return copy.run
        context = self._replica.context
        names = context.directory.nodes.keys() - context.directory.list_removed_names()
        requests = dict.fromkeys(sorted(names), ReadCopy(run_id))
        replies = await call_replicas(context.transport, requests, CopyReply, COPY_TIMEOUT_SECONDS)
        runs = [reply.run for reply in replies.values() if reply.run]
        return max(runs, key=lambda run: run.version, default=None)


def _has_same_outcome(left: Run, right: Run) -> bool:
    return (left.is_deleted, left.result) == (right.is_deleted, right.result)
