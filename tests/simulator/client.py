"""Client requests. Each runs inside an ingress process, and its reply goes to the checker."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Awaitable, Callable, Sequence

from forkline.cluster_schema import LossAcceptance
from forkline.errors import (
    ConflictError,
    ForklineError,
    LimitExceededError,
    PartsMissingError,
    RequestSupersededError,
    RunSealedError,
)
from forkline.metadata.group_layout import Names
from forkline.schema import RunConfig
from forkline.service.background.run_mover import RunMover
from forkline.service.request_guard import ChangeRequest
from forkline.service.run_service import RunService
from tests.simulator.checker import ClientView, require
from tests.simulator.cluster import Cluster, ClusterOptions, Ingress, Machine
from tests.simulator.disk import resolve_future
from tests.simulator.reducers import split_records

Operation = Callable[[RunService, ClientView], Awaitable[None]]


class RunClient:
    """Each method starts a request, and returns a future of "ok", an error code or "no_reply"."""

    def __init__(
        self, cluster: Cluster, run_id: str, config: RunConfig, roster_records: Sequence[bytes] = ()
    ) -> None:
        self.run_id = run_id
        self.config = config
        self._roster_records = roster_records
        self.checker = cluster.checker.runs[run_id]
        self.checker.expected_workers = config.expected_workers
        self._cluster = cluster

    def create_run(self, machine: Machine) -> asyncio.Future[str]:
        async def create_run(runs: RunService, before: ClientView) -> None:
            info, is_new = await runs.create_run(self.run_id, self.config, self._roster_records)
            self.checker.check_creation(before, info, is_new)

        return self._start_request(machine, create_run)

    def get_run(self, machine: Machine) -> asyncio.Future[str]:
        async def get_run(runs: RunService, before: ClientView) -> None:
            info = await runs.get_run(self.run_id)
            self.checker.check_description(before, info)

        return self._start_request(machine, get_run)

    def submit(self, machine: Machine, records: list[bytes]) -> asyncio.Future[str]:
        async def submit(runs: RunService, before: ClientView) -> None:
            await self._check_submission(before, records, runs.submit(self.run_id, list(records)))

        return self._start_request(machine, submit, [record[:4].hex() for record in records])

    def stage_part(
        self, machine: Machine, records: list[bytes], part_ids: list[str]
    ) -> asyncio.Future[str]:
        """If the request succeeds, it adds the ID of the part to `part_ids`."""

        async def stage_part(runs: RunService, before: ClientView) -> None:
            part_ids.append(await runs.stage_part(self.run_id, list(records)))
            self.checker.check_not_deleted(before)

        return self._start_request(machine, stage_part, [record[:4].hex() for record in records])

    def commit_parts(
        self, machine: Machine, records: list[bytes], part_ids: list[str]
    ) -> asyncio.Future[str]:
        """`records` are those of all parts."""

        async def commit_parts(runs: RunService, before: ClientView) -> None:
            await self._check_submission(before, records, runs.commit_parts(self.run_id, part_ids))

        return self._start_request(machine, commit_parts, part_ids)

    async def _check_submission(
        self, before: ClientView, records: list[bytes], reply: Awaitable[object]
    ) -> None:
        self.checker.submitted.update(records)
        try:
            await reply
        except RunSealedError as error:
            self.checker.check_not_deleted(before)
            self.checker.check_late_verdict(records, error.late_record_ids)
            raise
        self.checker.check_not_deleted(before)
        self.checker.check_acknowledged(records)

    def get_result(self, machine: Machine, include_record_ids: bool = False) -> asyncio.Future[str]:
        async def get_result(runs: RunService, before: ClientView) -> None:
            result = await runs.get_result(self.run_id, include_record_ids)
            self.checker.check_document(before, result)

        return self._start_request(machine, get_result)

    def get_explanation(self, machine: Machine) -> asyncio.Future[str]:
        async def get_explanation(runs: RunService, before: ClientView) -> None:
            explanation = await runs.get_explanation(self.run_id)
            self.checker.check_document(before, explanation)

        return self._start_request(machine, get_explanation)

    def seal(self, machine: Machine, allow_incomplete: bool = False) -> asyncio.Future[str]:
        async def seal(runs: RunService, before: ClientView) -> None:
            self.checker.may_be_incomplete |= allow_incomplete
            result = await runs.seal(self.run_id, allow_incomplete)
            self.checker.check_document(before, result)
            require(result == self.checker.sealed_result, "the seal returned another result")

        return self._start_request(machine, seal)

    def export_records(self, machine: Machine, late: bool = False) -> asyncio.Future[str]:
        async def export_records(runs: RunService, before: ClientView) -> None:
            check = self.checker.check_late_export if late else self.checker.check_records
            check(before, await read_export(runs, self.run_id, late=late))

        return self._start_request(machine, export_records, "late" * late)

    def pin_run(self, machine: Machine) -> asyncio.Future[str]:
        async def pin_run(runs: RunService, before: ClientView) -> None:
            await runs.set_pinned(self.run_id, True)
            self.checker.check_not_deleted(before)
            self.checker.update_view(is_pinned=True)

        return self._start_request(machine, pin_run)

    def hedge_label_edit(
        self, machine: Machine, copies: Sequence[tuple[float, Machine]]
    ) -> asyncio.Future[str]:
        """Get a request ID, and send one edit with it to each machine of `copies`, delayed."""

        async def issue_request_id(runs: RunService, before: ClientView) -> None:
            request = ChangeRequest(await runs.issue_request_id(self.run_id))
            for delay_seconds, target in copies:
                self._cluster.controller.call_later(delay_seconds, self.edit_label, target, request)

        return self._start_request(machine, issue_request_id)

    def edit_label(self, machine: Machine, request: ChangeRequest) -> asyncio.Future[str]:
        value = request.request_id or self._cluster.rng.randbytes(8).hex()

        async def edit_label(runs: RunService, before: ClientView) -> None:
            try:
                await runs.edit_labels(self.run_id, {"edit": value}, request)
            except RequestSupersededError:
                self.checker.check_label_reply(value, is_applied=False)
            else:
                self.checker.check_label_reply(value, is_applied=True)

        return self._start_request(machine, edit_label)

    def route_run(self, machine: Machine, groups: Sequence[Names]) -> asyncio.Future[str]:
        """Act as the balancer."""

        async def route_run(runs: RunService, before: ClientView) -> None:
            run = await runs._lifecycle.read_run(self.run_id)
            if run.state == "open":
                await RunMover(runs._lifecycle).route_run(run, groups)
                self._cluster.record_event("routed", self.run_id)

        return self._start_request(machine, route_run, groups)

    def evacuate_stream(self, machine: Machine) -> asyncio.Future[str]:
        """Act as the replicas of a draining node."""

        async def evacuate_stream(runs: RunService, before: ClientView) -> None:
            run = await runs._lifecycle.read_run(self.run_id)
            stream_id = self._cluster.rng.choice(run.record_streams).stream_id
            await RunMover(runs._lifecycle).evacuate_stream(self.run_id, stream_id)

        return self._start_request(machine, evacuate_stream)

    def delete_run(self, machine: Machine) -> asyncio.Future[str]:
        async def delete_run(runs: RunService, before: ClientView) -> None:
            self.checker.may_be_deleted = True
            await runs.delete_run(self.run_id)
            self.checker.update_view(is_deleted=True)

        return self._start_request(machine, delete_run)

    def accept_loss(self, machine: Machine) -> asyncio.Future[str]:
        async def accept_loss(runs: RunService, before: ClientView) -> None:
            self.checker.may_have_loss = self.checker.may_lose_logs = True
            with contextlib.suppress(ConflictError):  # the replicas have yet to report the damage
                await runs.accept_losses(LossAcceptance(run_ids=[self.run_id]))
                self._cluster.record_event("accepted_loss", self.run_id)

        return self._start_request(machine, accept_loss)

    def _start_request(
        self, machine: Machine, operation: Operation, detail: object = ""
    ) -> asyncio.Future[str]:
        async def run_request(ingress: Ingress) -> str:
            before = get_client_view(self._cluster, machine, self.run_id)
            try:
                await operation(ingress.runs, before)
            except (RunSealedError, PartsMissingError) as error:
                return error.code
            except ForklineError as error:
                has_quota = self._cluster.options.run_quota_bytes != ClusterOptions.run_quota_bytes
                if not (has_quota and isinstance(error, LimitExceededError)):
                    self.checker.check_error(before, error)
                return error.code
            return "ok"

        async def run_attributed(ingress: Ingress) -> str:
            return await run_request(ingress)

        name, description = operation.__name__, f"{self.run_id} {detail}"
        return start_request(self._cluster, machine, run_attributed, name, description)


def get_client_view(cluster: Cluster, machine: Machine, run_id: str) -> ClientView:
    """Return what a request that starts now at `machine` must reflect."""
    known = cluster.checker.runs[run_id].known
    if (known.is_deleted or known.is_pinned) and cluster.has_cloned_quorum(machine, run_id):
        # They cannot tell their partition from an outage of the store and of a minority.
        return dataclasses.replace(known, is_deleted=False, is_pinned=False)
    return known


async def read_export(runs: RunService, run_id: str, *, late: bool) -> list[bytes]:
    selections = await runs.select_export(run_id, late)
    return split_records(b"".join([page async for page in runs.export_records(selections)]))


def start_request(
    cluster: Cluster,
    machine: Machine,
    run_request: Callable[[Ingress], Awaitable[str]],
    name: str,
    detail: object = "",
) -> asyncio.Future[str]:
    """Run `run_request` in the machine's ingress. Any exception fails the simulation."""
    future: asyncio.Future[str] = cluster.controller.create_future()
    if (ingress := machine.ingress) is None:
        future.set_result("no_reply")
        return future
    description = f"at {machine.host} {detail}"
    cluster.record_event(name, description)

    def finish_request(task: asyncio.Task[str]) -> None:
        if not task.cancelled() and (error := task.exception()):
            error.add_note(f"request: {name} {description}")
            cluster.scheduler.failures.append(error)
            return
        outcome = "no_reply" if task.cancelled() else task.result()
        cluster.record_event(f"{name} -> {outcome}", description)
        resolve_future(future, outcome)

    ingress.loop.create_task(run_request(ingress)).add_done_callback(finish_request)
    return future
