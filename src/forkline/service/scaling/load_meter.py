"""What each replica measures for the balancer: its streams' rates, and its machine's CPU use."""

import asyncio

import msgspec

from forkline.metadata.group_layout import Names
from forkline.metadata.model import Stream, get_run_id
from forkline.replication.disks.hosts import Host
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.rpc.transport import Handlers, PeerRequest

MIN_WINDOW_SECONDS = 0.1
MIN_REPORTED_SHARE = 1 / 64  # of a node's rate; a quieter stream is not worth moving


class GetRates(PeerRequest, frozen=True):
    """Reply: `NodeRates`, in records a second since the previous request."""


class GetUtilization(PeerRequest, frozen=True):
    """Reply: the fraction of the node's CPU time that was not idle since the previous request."""


class StreamRate(msgspec.Struct, frozen=True, array_like=True):
    stream_id: str
    rate: float
    record_count: int
    expected_workers: int | None
    record_streams: list[Stream]  # of its run, without the evacuated ones


class NodeRates(msgspec.Struct, frozen=True):
    busy_streams: list[StreamRate]
    other_rates: list[tuple[Names, float]]  # of the other streams, by replicas


class LoadMeter:
    """Answers the balancer's requests for this node's record rates and CPU use."""

    def __init__(self, replica: Replica, poller: MetadataPoller, host: Host) -> None:
        self._store = store = replica.store
        self._poller = poller
        self._host = host
        self._cpu_times = host.read_cpu_times()
        self._record_counts = {key: item.record_count for key, item in store.streams.items()}
        self._version = store.version
        self._measured_at = asyncio.get_running_loop().time()

    def get_handlers(self) -> Handlers:
        return {GetRates: self.get_rates, GetUtilization: self.get_utilization}

    async def get_utilization(self, request: GetUtilization) -> float:
        previous, self._cpu_times = self._cpu_times, self._host.read_cpu_times()
        busy_ticks = max(self._cpu_times.busy_ticks - previous.busy_ticks, 0)
        return busy_ticks / max(self._cpu_times.total_ticks - previous.total_ticks, busy_ticks, 1)

    async def get_rates(self, request: GetRates) -> NodeRates:
        rates = self._measure_rates()
        min_rate = MIN_REPORTED_SHARE * sum(rates.values())
        busy_streams, other_rates = [], dict[Names, float]()
        for stream_id, rate in rates.items():
            if (run := self._poller.active_runs.get(get_run_id(stream_id))) is None:
                continue
            streams = [stream for stream in run.record_streams if stream.state == "open"]
            for stream in (stream for stream in streams if stream.stream_id == stream_id):
                if rate >= min_rate:
                    counts = self._store.get_record_count(stream_id), run.config.expected_workers
                    busy_streams.append(StreamRate(stream_id, rate, *counts, streams))
                else:
                    other_rates[stream.replicas] = other_rates.get(stream.replicas, 0) + rate
        return NodeRates(busy_streams, list(other_rates.items()))

    def _measure_rates(self) -> dict[str, float]:
        store, counts, now = self._store, self._record_counts, asyncio.get_running_loop().time()
        seconds, rates = max(now - self._measured_at, MIN_WINDOW_SECONDS), {}
        for stream_id in store.list_changed_streams(self._version):
            count = store.get_record_count(stream_id)
            rates[stream_id] = (count - counts.get(stream_id, 0)) / seconds
            counts[stream_id] = count
        if len(counts) > 2 * len(store.streams):
            self._record_counts = {key: counts[key] for key in counts if key in store.streams}
        self._version, self._measured_at = store.version, now
        return rates
