"""Limits of one ingress process. docs/api.md states them for users."""

import math
from dataclasses import dataclass

from forkline.records.record_limits import MAX_BODY_SIZE
from forkline.settings import MIB, NodeSettings

MAX_HEAD_BYTES = 16 * 1024
MAX_DOCUMENT_BYTES = MIB // 2  # any request body other than records
MAX_CHUNK_FRAMING_BYTES = 4 * MIB
# A larger body is parsed in slices, and cannot use the last quarter of the buffer budget.
SMALL_BODY_BYTES = 128 * 1024
READ_BYTES = 256 * 1024  # from one socket, before the others have their turn
# With more than this waiting for a client to read, its connection starts no further response.
WRITE_BUFFER_BYTES = 4096
# The kernel would otherwise take megabytes from each connection that no budget counts.
KERNEL_UNSENT_BYTES = 256 * 1024
# The socket buffers and the client can hold this much, so its progress is invisible meanwhile.
MAX_READ_AHEAD_BYTES = 8 * MIB
MAX_REPEATED_BODY_BYTES = 64 * 1024  # read despite a refusal, if the client will send it again
MAX_CONCURRENT_REQUESTS = 1024  # each of gates, other reads, and those that need "operate"
MAX_CONCURRENT_EXPORTS = 16
RESERVED_GATE_EXPORTS = 4  # further ones, so that slow exports do not block a gate's download

# Parsing and replication copy a body, so a buffered byte costs about three in memory.
_BUFFER_SHARE_OF_MEMORY = 1 / 16


@dataclass(frozen=True, kw_only=True)
class ConnectionLimits:
    """Bounds on what clients can hold. Timeouts are in ticks of `tick_seconds`."""

    max_connections: int
    max_buffered_bytes: int  # of requests; unsent responses have a separate budget of this size
    tick_seconds: float = 1.0
    idle_ticks: int = 75
    idle_ticks_under_pressure: int = 2  # while over 90% of `max_connections` are open
    read_ticks: int = 10  # for a whole head, and the most a body may lag behind the minimum rate
    write_ticks: int = 30  # the most a response may lag behind the minimum rate
    min_bytes_per_tick: int = 16 * 1024
    # Once the queueing delay has exceeded its target for `burst_seconds`, a request gets 429 after
    # the maximum delay, or after twice the target if its run is over its share. A shorter wait
    # costs its client less than `Retry-After` does: journal/failure-at-peak.md.
    target_queue_delay_seconds: float = 0.4
    max_queue_delay_seconds: float = 1.0
    burst_seconds: float = 0.5
    max_refusal_ratio: float = math.inf  # see `NodeSettings`


def derive_limits(settings: NodeSettings) -> ConnectionLimits:
    """Return the limits of each of the node's ingress processes."""
    share = int(settings.memory_budget_bytes * _BUFFER_SHARE_OF_MEMORY) // settings.ingress_count
    return ConnectionLimits(
        max_connections=settings.max_connections,
        max_refusal_ratio=settings.max_refusal_ratio,
        max_buffered_bytes=max(share, 2 * MAX_BODY_SIZE),
    )
