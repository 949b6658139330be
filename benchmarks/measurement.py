"""Runs one load against a system and collects its latencies and resource use."""

import itertools
import resource
import time
from collections import Counter
from collections.abc import Callable, Container

import msgspec

from benchmarks.generator import (
    BUCKET_RATIO,
    Acknowledged,
    Event,
    Finished,
    Plan,
    Sealed,
    Started,
    generate_load,
)
from benchmarks.resources import ResourceMonitor, Sample, measure_directory
from benchmarks.system import System

MAX_DRAIN_SECONDS = 600


class Latencies(msgspec.Struct, frozen=True):
    """A histogram with buckets 1% wide. Quantiles are rounded up."""

    histogram: dict[int, int]

    def get_count(self) -> int:
        return sum(self.histogram.values())

    def get_quantile_ms(self, probability: float) -> float | None:
        remaining_count = probability * self.get_count()
        for bucket, count in sorted(self.histogram.items()):
            remaining_count -= count
            if remaining_count <= 0:
                return round(BUCKET_RATIO**bucket / 1000, 2)
        return None


class Usage(msgspec.Struct, frozen=True):
    """Resources of all nodes, from the start of a load until they are idle again."""

    cpu_seconds: dict[str, float]
    written_bytes: int
    stored_bytes: int
    peak_resident_bytes: int
    peak_anonymous_bytes: int
    drain_seconds: float  # from the last acknowledgement until idle
    write_ms_by_second: list[float]  # the mean latency of the machine's disk writes
    stolen_cores_by_second: list[float]
    has_drain_timed_out: bool = False  # the nodes were still busy


class Measurement(msgspec.Struct, frozen=True):
    plan: Plan
    load: Finished
    sealed_runs: list[Sealed]
    usage: Usage | None
    generator_cpu_seconds: float

    def select_latencies(
        self, metric: str, seconds: Container[int] | None = None, label: str | None = None
    ) -> Latencies:
        """Return the latencies of `metric` that were scheduled in `seconds` on streams `label`."""
        histogram: Counter[int] = Counter()
        for series in self.load.series:
            is_in_window = seconds is None or series.second in seconds
            if series.metric == metric and is_in_window and label in (None, series.label):
                histogram.update(series.histogram)
        return Latencies(histogram)

    def count_acknowledgements(self, seconds: Container[int]) -> int:
        """Return the records whose acknowledgement arrived in `seconds`."""
        return sum(
            series.completed_count
            for series in self.load.series
            if series.metric == "acknowledgement" and series.second in seconds
        )


def _get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def _measure_stored_bytes(system: System) -> int:
    return sum(measure_directory(node.data_directory) for node in system.nodes)


def _summarize_usage(samples: list[Sample], stored_bytes: int, drain_seconds: float) -> Usage:
    first, last = samples[0], samples[-1]
    by_second = {int(sample.time - first.time): sample for sample in reversed(samples)}
    seconds = list(itertools.pairwise(reversed(by_second.values())))
    return Usage(
        cpu_seconds={
            role: seconds - first.cpu_seconds.get(role, 0)
            for role, seconds in last.cpu_seconds.items()
        },
        written_bytes=last.written_bytes - first.written_bytes,
        stored_bytes=stored_bytes,
        peak_resident_bytes=max(sample.resident_bytes for sample in samples),
        peak_anonymous_bytes=max(sample.anonymous_bytes for sample in samples),
        drain_seconds=drain_seconds,
        write_ms_by_second=[
            (end.write_milliseconds - start.write_milliseconds)
            / max(1, end.write_count - start.write_count)
            for start, end in seconds
        ],
        stolen_cores_by_second=[
            (end.stolen_seconds - start.stolen_seconds) / (end.time - start.time)
            for start, end in seconds
        ],
    )


def measure_load(
    system: System, plan: Plan, handle_event: Callable[[Event], None] = lambda _: None
) -> Measurement:
    """Execute `plan`. `handle_event` sees each event as it happens and must not block."""
    sealed_runs = []
    initial_cpu_seconds = _get_child_cpu_seconds()
    initial_stored_bytes = _measure_stored_bytes(system)
    with ResourceMonitor(system) as monitor:
        for event in generate_load(plan):
            match event:
                case Started():
                    first_sample = monitor.take_sample()
                case Sealed():
                    sealed_runs.append(event)
                case Acknowledged():
                    acknowledged_time = time.monotonic()
                case Finished():
                    load = event
            handle_event(event)
        usage = None
        if system.nodes:
            idle = monitor.wait_until_idle(plan.decision_timeout_seconds / 2 or MAX_DRAIN_SECONDS)
            drain_seconds = (idle or monitor.samples[-1]).time - acknowledged_time
            samples = [sample for sample in monitor.samples if sample.time >= first_sample.time]
            stored_bytes = _measure_stored_bytes(system) - initial_stored_bytes
            usage = _summarize_usage(samples, stored_bytes, drain_seconds)
            usage = msgspec.structs.replace(usage, has_drain_timed_out=idle is None)
    generator_cpu_seconds = _get_child_cpu_seconds() - initial_cpu_seconds
    plan = msgspec.structs.replace(plan, token="", secret="")  # It can be written to a file.
    return Measurement(plan, load, sealed_runs, usage, generator_cpu_seconds)
