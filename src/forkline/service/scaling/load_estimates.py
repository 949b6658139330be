"""The balancer's estimates of runs and nodes, from noisy samples. No I/O.

journal/load-estimates.md has the measurements.
"""

import math
import statistics
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from forkline.metadata.group_layout import Names
from forkline.metadata.model import Stream
from forkline.service.scaling.load_meter import StreamRate

# A stall and the burst that follows it must cancel, or each would move runs.
MIN_SAMPLE_WEIGHT = 0.15
BURST_FACTOR = 3.0  # a sample that exceeds the estimate this much begins a new average
# A run with this multiple of its expected workers has several records for each. Its end is unknown.
MAX_RECORDS_PER_WORKER = 1.25
MAX_GROUP_SHARE = 1.6  # times an equal share; more means that the run's clients ignore its URLs
UTILIZATION_SAMPLE_WEIGHT = 0.1  # small, because the moves that weights cause change the samples
# A node's weight is exp(this * its utilization above the mean), between the inverse limits.
WEIGHT_GAIN = 1.5
MAX_WEIGHT = 2.0


@dataclass
class RunEstimate:
    """One run's rate and progress, over all its streams."""

    streams: list[Stream]  # the newest known
    rate: float = 0.0
    remaining_seconds: float = math.inf  # until it has its expected workers
    favored_group: Names | None = None  # as in `BusyRun`
    _sample_count: int = 0  # of the current average
    _expected_workers: float = math.inf
    _record_counts: dict[str, int] = field(default_factory=dict)  # by stream ID

    def add_sample(self, items: Iterable[StreamRate]) -> None:
        """Update the estimate from `items`, the run's streams that have grown in one interval."""
        rates = {}
        for item in items:
            rates[item.stream_id] = item.rate
            self._record_counts[item.stream_id] = item.record_count
            self._expected_workers = item.expected_workers or math.inf
            if item.record_streams[0].placement_version > self.streams[0].placement_version:
                self.streams = item.record_streams
        rate, record_count = sum(rates.values()), sum(self._record_counts.values())
        remaining_count = max(self._expected_workers - record_count, 0)
        if record_count > MAX_RECORDS_PER_WORKER * self._expected_workers:
            remaining_count = math.inf
        # The first sample of a burst covers only part of its interval, so the second replaces it.
        is_restart = rate > BURST_FACTOR * self.rate or not remaining_count
        self._sample_count = 0 if is_restart else self._sample_count + 1
        self.rate += (rate - self.rate) * max(1 / max(self._sample_count, 1), MIN_SAMPLE_WEIGHT)
        self.remaining_seconds = remaining_count / self.rate if self.rate else math.inf
        routed = [stream for stream in self.streams if stream.is_routed]
        favored = (
            s for s in routed if rates.get(s.stream_id, 0) * len(routed) > MAX_GROUP_SHARE * rate
        )
        self.favored_group = next((stream.replicas for stream in favored), None)


def average_utilizations(
    averages: Mapping[str, float], samples: Mapping[str, float]
) -> dict[str, float]:
    """Return the new average of each node in `samples`. A new node starts at the mean."""
    mean = statistics.fmean(averages.values() or samples.values() or [0])
    return {
        name: UTILIZATION_SAMPLE_WEIGHT * sample
        + (1 - UTILIZATION_SAMPLE_WEIGHT) * averages.get(name, mean)
        for name, sample in samples.items()
    }


def compute_weights(utilizations: Mapping[str, float]) -> dict[str, float]:
    """Return what a record costs on each node, relative to a node of mean utilization.

    Nodes that share their CPUs get equal weights, and so are balanced by their rates alone.
    """
    mean = statistics.fmean(utilizations.values() or [0])
    return {
        name: min(max(math.exp(WEIGHT_GAIN * (utilization - mean)), 1 / MAX_WEIGHT), MAX_WEIGHT)
        for name, utilization in utilizations.items()
    }
