"""Prometheus metrics of the whole node.

The hot path adds to shared integers. prometheus-client only formats them at a scrape: its own
multiprocess counters take a lock and a file write for each increment.
"""

from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from itertools import accumulate
from typing import get_args

from prometheus_client import Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily

from forkline.cluster_schema import ClusterStatus, ReplacementState
from forkline.server.http.http_context import HttpRequest
from forkline.server.routing import UNMATCHED_ROUTE_NAME
from forkline.server.shared_counters import SharedCounters

METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_BUCKET_SECONDS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 30, 120)
_BUCKET_NANOSECONDS = tuple(round(seconds * 1e9) for seconds in _BUCKET_SECONDS)

# A row starts with these columns. One block per route follows: the latency buckets (the last one
# is +Inf), the latency sum, and one count per status.
_RECORDS, _LATE_RECORDS, _BODY_BYTES, _ACCEPTS, _FAILED_STREAMS, _CONNECTIONS, _BUFFERED = range(7)
_FIRST_BLOCK_COLUMN = 7
_SUM_OFFSET = len(_BUCKET_SECONDS) + 1
_STATUS_OFFSETS = {status.value: _SUM_OFFSET + 1 + index for index, status in enumerate(HTTPStatus)}
_BLOCK_SIZE = _SUM_OFFSET + 1 + len(_STATUS_OFFSETS)

_COUNTERS = {
    _RECORDS: ("records_acknowledged", "Records acknowledged with status 200, copies included."),
    _LATE_RECORDS: ("records_late", "Records stored after the seal of their run."),
    _BODY_BYTES: ("submitted_bytes", "Body bytes of submissions."),
    _ACCEPTS: ("http_connections_accepted", "Client connections accepted."),
    _FAILED_STREAMS: ("exports_failed", "Exports aborted by a failure after status 200 was sent."),
}
_GAUGES = {
    _CONNECTIONS: ("http_connections", "Open client connections."),
    _BUFFERED: ("http_buffered_bytes", "Request and response bytes held for clients."),
}
_REPLICA_GAUGES = {
    "open_run_count": ("open_runs", "Open runs that this node stores."),
    "recovering_run_count": ("recovering_runs", "Runs that this node is catching up on."),
    "blocked_run_count": ("blocked_runs", "Runs that wait for another node or a disk."),
    "missing_archive_count": ("missing_archives", "Archives that this node has yet to obtain."),
    "is_caught_up": ("caught_up", "1 if this node holds its share of the data."),
    "archive_count": ("archives", "Archives that this node stores."),
    "archive_bytes": ("archive_bytes", "Size of this node's archives."),
    "log_bytes": ("log_bytes", "Size of this node's log."),
    "free_bytes": ("free_bytes", "Free space on this node's disk."),
    "corruption_count": ("corruptions", "Checksum failures since the replica process started."),
    "is_scrubbing": ("scrubbing", "1 while a scrub runs on this node."),
}
_OBJECT_STORE_GAUGES = {
    "backup_lag_seconds": ("backup_lag_seconds", "The bucket has every older change of a run."),
    "has_foreign_objects": ("has_foreign_objects", "1 while restored objects await their copy."),
    "pending_run_count": ("pending_runs", "Runs whose objects need an upload, check or deletion."),
    "damaged_object_count": ("damaged_objects", "Missing or corrupt objects since the start."),
    "fetch_count": ("fetches", "Evicted archives downloaded for a read since the start."),
}
_METADATA_GAUGES = {
    "metadata_used_bytes": "Bytes in use in etcd's database, including superseded revisions.",
    "metadata_quota_bytes": "etcd's quota. New runs are refused near it.",
}
_NODE_STATES = ("ready", "recovering", "storage_full", "unreachable")


@dataclass(frozen=True)
class _Snapshot:
    families: list[Metric]

    def collect(self) -> list[Metric]:
        return self.families


class Metrics:
    """Counts in row `slot` of the file `descriptor`, which `slot_count` processes share."""

    def __init__(
        self,
        route_names: Sequence[str],
        descriptor: int,
        slot_count: int,
        slot: int,
        expiry_times: Mapping[str, float] | None = None,
    ) -> None:
        self._expiry_times = GaugeMetricFamily(
            "forkline_certificate_expiry_timestamp_seconds",
            "When the certificate file of a setting expires, as read at the node's start.",
            labels=["setting"],
        )
        for setting, expiry_time in (expiry_times or {}).items():
            self._expiry_times.add_metric([setting], expiry_time)
        self._block_columns = {
            name: _FIRST_BLOCK_COLUMN + index * _BLOCK_SIZE
            for index, name in enumerate([*route_names, UNMATCHED_ROUTE_NAME])
        }
        column_count = _FIRST_BLOCK_COLUMN + len(self._block_columns) * _BLOCK_SIZE
        self._counters = SharedCounters(descriptor, slot_count, column_count, slot)
        self._row = self._counters.row

    def count_response(
        self, request: HttpRequest | None, status: int, duration_ns: int, count: int = 1
    ) -> None:
        """Count responses. Only successes enter the histogram: fast refusals would skew it."""
        row = self._row
        block = self._block_columns[UNMATCHED_ROUTE_NAME if request is None else request.route_name]
        row[block + _STATUS_OFFSETS[status]] += count
        if status < 300:
            row[block + bisect_left(_BUCKET_NANOSECONDS, duration_ns)] += count
            row[block + _SUM_OFFSET] += duration_ns * count

    def count_submission(self, body_size: int) -> None:
        self._row[_BODY_BYTES] += body_size

    def count_acknowledged_records(self, record_count: int) -> None:
        self._row[_RECORDS] += record_count

    def count_late_records(self, record_count: int) -> None:
        self._row[_LATE_RECORDS] += record_count

    def count_connections(self, count: int) -> None:
        self._row[_ACCEPTS] += count

    def count_failed_stream(self) -> None:
        self._row[_FAILED_STREAMS] += 1

    def set_usage(self, connection_count: int, buffered_bytes: int) -> None:
        self._row[_CONNECTIONS] = connection_count
        self._row[_BUFFERED] = buffered_bytes

    def render_exposition(self, node_name: str, cluster: ClusterStatus | None) -> bytes:
        """Return the text exposition. `cluster` is None if its status is unavailable."""
        totals = self._counters.compute_totals()
        families = [*self._collect_http(totals), *_collect_cluster(node_name, cluster)]
        return generate_latest(_Snapshot([*families, self._expiry_times]))

    def _collect_http(self, totals: list[int]) -> Iterator[Metric]:
        for column, (name, description) in _COUNTERS.items():
            yield CounterMetricFamily(f"forkline_{name}", description, totals[column])
        for column, (name, description) in _GAUGES.items():
            yield GaugeMetricFamily(f"forkline_{name}", description, totals[column])
        requests = CounterMetricFamily(
            "forkline_http_requests", "Responses by route and status.", labels=["route", "status"]
        )
        durations = HistogramMetricFamily(
            "forkline_http_request_duration_seconds",
            "Time from the last byte of a successful request to the start of its response.",
            labels=["route"],
        )
        bounds = [*(str(float(seconds)) for seconds in _BUCKET_SECONDS), "+Inf"]
        for route_name, column in self._block_columns.items():
            block = totals[column : column + _BLOCK_SIZE]
            for status, offset in _STATUS_OFFSETS.items():
                if block[offset]:
                    requests.add_metric([route_name, str(status)], block[offset])
            if any(block[:_SUM_OFFSET]):
                buckets = list(zip(bounds, accumulate(block[:_SUM_OFFSET]), strict=True))
                durations.add_metric([route_name], buckets, block[_SUM_OFFSET] / 1e9)
        yield from (requests, durations)


def _collect_cluster(node_name: str, cluster: ClusterStatus | None) -> Iterator[Metric]:
    nodes = [] if cluster is None else cluster.nodes
    replica = next((node.replica for node in nodes if node.name == node_name), None)
    yield GaugeMetricFamily(
        "forkline_metadata_up",
        "1 if this node reaches the metadata store.",
        cluster is not None and cluster.is_metadata_available,
    )
    yield GaugeMetricFamily(
        "forkline_replica_up", "1 if this node's replica process answers.", replica is not None
    )
    yield GaugeMetricFamily(
        "forkline_cluster_healthy",
        "1 if `forkline cluster status` passes on this node.",
        cluster is not None and cluster.is_healthy,
    )
    if cluster is not None:
        yield GaugeMetricFamily(
            "forkline_cluster_blocking_problems",
            "Problems of the status that name blocked or lost runs, or a read-only home group.",
            cluster.blocking_problem_count,
        )
        states = GaugeMetricFamily(
            "forkline_cluster_nodes", "Nodes by state, as this node sees them.", labels=["state"]
        )
        for state in _NODE_STATES:
            states.add_metric([state], sum(node.state == state for node in nodes))
        yield states
        replacements = GaugeMetricFamily(
            "forkline_cluster_replacements",
            "Silent nodes by the state of their replacement.",
            labels=["state"],
        )
        for state in get_args(ReplacementState):
            replacements.add_metric([state], sum(r.state == state for r in cluster.replacements))
        yield replacements
        yield GaugeMetricFamily(
            "forkline_cluster_under_replicated_runs",
            "Runs with fewer copies on answering members than the replication factor.",
            cluster.under_replicated_run_count,
        )
        for field_name, description in _METADATA_GAUGES.items():
            if (value := getattr(cluster, field_name)) is not None:
                yield GaugeMetricFamily(f"forkline_{field_name}", description, value)
    if replica is not None:
        for field_name, (name, description) in _REPLICA_GAUGES.items():
            value = getattr(replica, field_name)
            yield GaugeMetricFamily(f"forkline_replica_{name}", description, value)
    if replica is not None and (status := replica.object_store):
        yield GaugeMetricFamily(
            "forkline_object_store_up", "1 if this node can use the object store.", not status.error
        )
        for field_name, (name, description) in _OBJECT_STORE_GAUGES.items():
            if (value := getattr(status, field_name)) is not None:
                yield GaugeMetricFamily(f"forkline_object_store_{name}", description, value)
