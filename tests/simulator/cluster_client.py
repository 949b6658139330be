"""Client requests that concern all runs: lists, backups and the cluster's status."""

import asyncio
from collections.abc import Awaitable, Callable

from forkline.errors import ForklineError, RunDeletedError
from forkline.schema import RunFilter, RunInfo
from forkline.service.run_service import RunService
from tests.simulator.checker import ClientView, require, require_refusal
from tests.simulator.client import get_client_view, read_export, start_request
from tests.simulator.cluster import Cluster, Ingress, Machine

DEFAULT_FILTER = RunFilter()


class ClusterClient:
    """Each method starts a request, and returns a future of "ok", an error code or "no_reply"."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def list_runs(
        self, machine: Machine, run_filter: RunFilter = DEFAULT_FILTER, limit: int = 100
    ) -> asyncio.Future[str]:
        async def list_runs(ingress: Ingress) -> str:
            await self._read_list(machine, ingress.runs, run_filter, limit)
            return "ok"

        return self._start_request(machine, list_runs)

    def write_backup(self, machine: Machine) -> asyncio.Future[str]:
        """Send the requests of `forkline cluster backup`, and check what it would have stored."""

        async def write_backup(ingress: Ingress) -> str:
            before, run_ids = self._get_client_view(machine), set()
            for info in await self._read_list(machine, ingress.runs, DEFAULT_FILTER, 100):
                known = before.get(info.run_id, ClientView())
                try:
                    await self._save_run(ingress.runs, info, known)
                except ForklineError as error:
                    self._cluster.checker.runs[info.run_id].check_error(known, error)
                    if isinstance(error, RunDeletedError):
                        continue
                run_ids.add(info.run_id)  # stored, or named as a failure
            deleted = await self._read_list(machine, ingress.runs, RunFilter(state="deleted"), 100)
            run_ids.update(info.run_id for info in deleted)
            for run_id, known in before.items():
                is_due = known.implies_creation()
                require(run_id in run_ids or not is_due, f"a backup lacks {run_id}")
            return "ok"

        return self._start_request(machine, write_backup)

    def get_status(self, machine: Machine) -> asyncio.Future[str]:
        """The outcome is "ok" if `forkline cluster status` would exit with 0, else "problems"."""

        async def get_status(ingress: Ingress) -> str:
            status = await ingress.cluster.get_status()
            for problem in status.problems:
                self._cluster.record_event("status_problem", problem)
            is_ready = status.is_metadata_available and all(
                n.state == "ready" for n in status.nodes
            )
            return "ok" if is_ready and not status.problems else "problems"

        return self._start_request(machine, get_status)

    async def _read_list(
        self, machine: Machine, runs: RunService, run_filter: RunFilter, limit: int
    ) -> list[RunInfo]:
        before = self._get_client_view(machine)
        page = await runs.list_runs(run_filter, limit, None)
        infos = list(page.runs)
        while page.next_cursor:
            page = await runs.list_runs(run_filter, limit, page.next_cursor)
            infos += page.runs
        self._cluster.checker.check_listing(before, run_filter.state, infos)
        return infos

    async def _save_run(self, runs: RunService, info: RunInfo, before: ClientView) -> None:
        run_id, checker = info.run_id, self._cluster.checker.runs[info.run_id]
        if info.state != "sealed":
            checker.check_records(before, await read_export(runs, run_id, late=False))
            checker.check_description(before, info := await runs.get_run(run_id))
            if info.state != "sealed":
                return
        checker.check_document(before, await runs.get_result(run_id, False))
        checker.check_records(before, await read_export(runs, run_id, late=False))
        late_records = await read_export(runs, run_id, late=True) if info.has_late_records else []
        checker.check_late_export(before, late_records)

    def _get_client_view(self, machine: Machine) -> dict[str, ClientView]:
        return {
            run_id: get_client_view(self._cluster, machine, run_id)
            for run_id in self._cluster.checker.runs
        }

    def _start_request(
        self, machine: Machine, operation: Callable[[Ingress], Awaitable[str]]
    ) -> asyncio.Future[str]:
        async def run_request(ingress: Ingress) -> str:
            try:
                return await operation(ingress)
            except ForklineError as error:
                require_refusal(error)
                return error.code

        return start_request(self._cluster, machine, run_request, operation.__name__)
