"""Open-loop traffic: overlapping runs, each with writers, readers and racing sealers."""

import asyncio
import functools

from forkline.schema import RunConfig, RunFilter
from forkline.service.request_guard import REQUEST_WITHOUT_ID
from tests.simulator.client import RunClient
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.cluster_client import ClusterClient
from tests.simulator.reducers import create_record

MAX_RUN_COUNT = 6
MAX_STREAM_COUNT = 5
FIRST_SPLIT_WORKER_NUMBER = 10**9


class Workload:
    def __init__(self, cluster: Cluster, duration_seconds: float) -> None:
        self.clients: list[RunClient] = []
        self.cluster_client = ClusterClient(cluster)
        self._cluster = cluster
        self._rng = rng = cluster.rng
        self._duration_seconds = duration_seconds
        self._interval_seconds = rng.choice((0.025, 0.06, 0.12))
        # A read repairs what it sees, so frequent reads would hide some races and rare ones others.
        self._read_weight = rng.choice((1, 4, 10))
        self._move_weight = rng.choice((0, 0.5, 2, 4)) * cluster.has_several_groups()
        self._transaction_weight = rng.choice((0, 1, 4))
        self._is_sending = False
        self._sent_records: dict[str, list[bytes]] = {}

    async def run(self) -> None:
        """Start requests for `duration_seconds`. Some are still running when this returns."""
        rng, controller = self._rng, self._cluster.controller
        self._start_run()
        for _ in range(rng.choice((0, 0, 1, 2))):
            controller.call_later(0.7 * self._duration_seconds * rng.random(), self._start_run)
        await self.send_requests(self._duration_seconds)

    async def send_requests(self, duration_seconds: float) -> None:
        rng, controller = self._rng, self._cluster.controller
        ends_at = controller.time() + duration_seconds
        self._is_sending = True
        while controller.time() < ends_at:
            is_idle = all(client.checker.known.is_sealed for client in self.clients)
            if is_idle and len(self.clients) < 3 and rng.random() < 0.2:
                self._start_run()
            for _ in range(rng.choice((1, 1, 1, 2, 5))):
                self.send_request(rng.choice(self.clients), self.choose_machine())
            await asyncio.sleep(rng.expovariate(1 / self._interval_seconds))
        self._is_sending = False

    def choose_machine(self) -> Machine:
        """A replaced machine's ingress keeps receiving requests while it runs."""
        machines = self._cluster.machines
        return self._rng.choice([machine for machine in machines if machine.ingress] or machines)

    def choose_client(self) -> RunClient:
        """Prefer an open run."""
        open_clients = [
            client
            for client in self.clients
            if client.checker.stored and client.checker.stored.state == "open"
        ]
        return self._rng.choice(open_clients or self.clients)

    def choose_group(self, client: RunClient | None = None) -> tuple[RunClient, list[Machine]]:
        """Return a run, and in random order the machines of its newest stream."""
        client, nodes = client or self.choose_client(), self._cluster.nodes
        run = client.checker.stored
        streams = run.routed_streams if run and run.state == "open" else run and run.streams[-1:]
        names = self._rng.choice(streams).replicas if streams else ()
        if len(names) < 3 or not nodes.keys() >= set(names):
            names = tuple(nodes)
        return client, [nodes[name] for name in self._rng.sample(names, len(names))]

    def send_request(self, client: RunClient, machine: Machine) -> None:
        rng = self._rng
        if not client.checker.known.is_created and rng.random() < 0.7:
            client.create_run(machine)
            return
        requests = {
            functools.partial(self.submit_records, client): 12,
            functools.partial(client.get_result, include_record_ids=rng.random() < 0.3): (
                self._read_weight
            ),
            functools.partial(client.export_records, late=True): 2 * client.checker.known.is_sealed,
            functools.partial(self.start_transaction, client): self._transaction_weight,
            client.export_records: 0.3,
            client.get_explanation: 0.3,
            functools.partial(self.move_run, client): self._move_weight,
            client.get_run: 0.5,
            client.create_run: 0.2,
            client.pin_run: 0.2,
            functools.partial(self.edit_labels, client): 0.2,
            self.list_runs: 0.5,
            self.cluster_client.write_backup: 0.15,
            self.cluster_client.get_status: 0.1,
        }
        rng.choices(list(requests), list(requests.values()))[0](machine)

    def edit_labels(self, client: RunClient, machine: Machine) -> asyncio.Future[str]:
        """Start two competing edits: one without a request ID, and one with a delayed copy."""
        copies = [(0, machine), (self._rng.random() ** 4 / 2, self.choose_machine())]
        client.hedge_label_edit(machine, copies)
        return client.edit_label(self.choose_machine(), REQUEST_WITHOUT_ID)

    def move_run(self, client: RunClient, machine: Machine) -> asyncio.Future[str]:
        """Route the run to random groups, or evacuate one of its streams."""
        rng, run = self._rng, client.checker.stored
        names, size = sorted(self._cluster.nodes), self._cluster.options.replication_factor
        if run is None or len(names) < size or len(run.streams) >= MAX_STREAM_COUNT:
            return client.get_run(machine)
        if rng.random() < 0.25:
            return client.evacuate_stream(machine)
        groups = {stream.replicas for stream in run.record_streams if rng.random() < 0.6}
        groups = {names for names in groups if len(names) == size}  # as the balancer's are
        if not groups or rng.random() < 0.7:
            groups.add(tuple(sorted(rng.sample(names, size))))
        return client.route_run(machine, sorted(groups))

    def list_runs(self, machine: Machine) -> asyncio.Future[str]:
        rng = self._rng
        state = rng.choice((None, None, None, "open", "sealed", "deleted"))
        run_filter = RunFilter(state=state, order=rng.choice(("id", "newest")))
        return self.cluster_client.list_runs(machine, run_filter, rng.choice((1, 100)))

    async def repeat_job(self, client: RunClient, machine: Machine | None = None) -> None:
        """Act as a job that is started again: look for its run, create it, submit and seal."""
        machine, rng = machine or self.choose_machine(), self._rng
        if rng.random() < 0.5:
            client.get_run(machine)
        if rng.random() < 0.5:
            rng.choice((self.list_runs, self.cluster_client.write_backup))(machine)
        if await client.create_run(machine) == "ok":
            await self.submit_records(client, machine)
            if rng.random() < 0.6:
                await client.seal(machine, allow_incomplete=True)

    def submit_records(self, client: RunClient, machine: Machine) -> asyncio.Future[str]:
        """Submit new records, re-executions of workers and retries of earlier records."""
        rng = self._rng
        sent_records = self._sent_records[client.run_id]
        records = []
        for _ in range(rng.choice((1, 1, 1, 2, 4))):
            draw, count = rng.random(), len(sent_records)
            if draw < 0.2 and sent_records:
                records.append(rng.choice(sent_records[-8:]))
            else:
                worker_number = rng.randint(0, count) if draw < 0.3 else count
                records.append(create_record(client.run_id, worker_number, count))
                sent_records.append(records[-1])
        return client.submit(machine, records)

    def start_transaction(self, client: RunClient, machine: Machine) -> None:
        """Send a new worker's records in parts. Any request can be hedged, or go to any node."""
        number = FIRST_SPLIT_WORKER_NUMBER + len(client.checker.transactions)
        records = [create_record(client.run_id, number, i) for i in range(self._rng.randint(2, 6))]
        client.checker.transactions.append(frozenset(records))
        self._cluster.start_task(self._send_transaction(client, machine, records))

    async def _send_transaction(
        self, client: RunClient, machine: Machine, records: list[bytes]
    ) -> None:
        rng = self._rng

        def choose_machines() -> list[Machine]:
            first = machine if rng.random() < 0.5 else self.choose_machine()
            return [first, self.choose_machine()] if rng.random() < 0.2 else [first]

        async def stage_part(part: list[bytes], part_ids: list[str]) -> bool:
            requests = [client.stage_part(target, part, part_ids) for target in choose_machines()]
            return "ok" in await asyncio.gather(*requests)

        for _ in range(3):
            part_ids, size = list[str](), rng.randint(1, 3)
            parts = [records[start : start + size] for start in range(0, len(records), size)]
            is_staged = all(await asyncio.gather(*(stage_part(x, part_ids) for x in parts)))
            await asyncio.sleep(rng.random() ** 4)
            if rng.random() < 0.1 or not self._is_sending:  # The client dies.
                return
            if is_staged:
                self._cluster.start_task(self._repeat_commit(client, records, part_ids))
                commits = [client.commit_parts(x, records, part_ids) for x in choose_machines()]
                is_answered = {"ok", "run_sealed"} & set(await asyncio.gather(*commits))
                if (is_answered and rng.random() < 0.8) or not self._is_sending:
                    return

    async def _repeat_commit(
        self, client: RunClient, records: list[bytes], part_ids: list[str]
    ) -> None:
        """Deliver a copy of a commit once the run's first stream is archived without its parts."""
        while self._is_sending:
            if (run := client.checker.stored) and run.streams[0].state == "archived":
                client.commit_parts(self.choose_machine(), records, part_ids)
                return
            await asyncio.sleep(0.1)

    def add_client(self) -> RunClient:
        """Return the client of a run that no request has named yet, or any if there are many."""
        rng = self._rng
        if len(self.clients) >= MAX_RUN_COUNT:
            return self.choose_client()
        expected_workers = rng.choice((None, None, rng.randint(2, 10), rng.randint(10, 40)))
        auto_seal = expected_workers is not None and rng.random() < 0.5
        config = RunConfig(expected_workers=expected_workers, auto_seal=auto_seal)
        client = RunClient(self._cluster, f"run{len(self.clients)}", config)
        self.clients.append(client)
        self._sent_records[client.run_id] = []
        return client

    def _start_run(self) -> None:
        rng, controller, client = self._rng, self._cluster.controller, self.add_client()
        client.create_run(self.choose_machine())
        for _ in range(rng.choice((0, 1, 1, 2))):
            controller.call_later(
                self._duration_seconds * rng.random() ** 0.7, self.race_seals, client
            )
        if rng.random() < 0.12:
            delay_seconds = self._duration_seconds * rng.random()
            controller.call_later(delay_seconds, lambda: client.delete_run(self.choose_machine()))

    def race_seals(self, client: RunClient) -> None:
        """Start up to three sealers, and submissions and reads that overlap them."""
        rng, controller = self._rng, self._cluster.controller
        spread_seconds = 10 * self._cluster.network.latency_seconds
        for _ in range(rng.randint(1, 3)):
            seal = functools.partial(client.seal, allow_incomplete=rng.random() < 0.6)
            controller.call_later(spread_seconds * rng.random() / 2, seal, self.choose_machine())
        for _ in range(rng.randint(0, 6)):
            delay_seconds = spread_seconds * rng.random()
            controller.call_later(delay_seconds, self.send_request, client, self.choose_machine())
