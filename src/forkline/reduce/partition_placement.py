"""Which reducer computes which evidence partition. Every process derives the same answer."""

import math

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from forkline.metadata.model import Stream
from forkline.rpc.transport import REDUCER_ROLE_PREFIX
from forkline.schema import MAX_PARTITION_COUNT, RunConfig
from forkline.storage.creation_tags import remove_creation_tag

FIRST_REDUCER_ROLE = f"{REDUCER_ROLE_PREFIX}0"
SMALL_RECORD_COUNT = 5000  # these are indexed in about 0.1 s
# Partitions divide the memory, but cost CPU time and round trips; see journal/reduce-partitions.md.
MIN_PARTITIONED_RECORD_COUNT = 100_000
MIN_PLANNED_RECORD_COUNT = 5000
# With 200 distinct IDs a record, a partition of this size has an index of about 4 GB.
MAX_RECORDS_PER_PARTITION = 400_000


def plan_partition_count(config: RunConfig, stream: Stream, record_count: int) -> int:
    """Return P for a stream of `record_count` records, unless its root keeps the index whole."""
    if config.partition_count is not None:
        return config.partition_count
    # A run that outgrows its partition count is indexed again, so plan for the expected size.
    if record_count >= MIN_PLANNED_RECORD_COUNT:
        record_count = max(record_count, config.expected_workers or 0)
    if record_count < MIN_PARTITIONED_RECORD_COUNT:
        return 1
    replica_count = len(stream.replicas)
    partitions_per_replica = math.ceil(record_count / (MAX_RECORDS_PER_PARTITION * replica_count))
    return min(replica_count * partitions_per_replica, MAX_PARTITION_COUNT)


def limit_partition_count(
    config: RunConfig, stream: Stream, record_count: int, reducer_count: int
) -> int:
    """Return the planned P, with a second partition for a reducer only if the run's size needs it.

    Every partition repeats the data of each record, so those of one reducer add memory and time.
    """
    needed_count = plan_partition_count(replace(config, partition_count=None), stream, record_count)
    max_count = max(needed_count, reducer_count)
    return min(plan_partition_count(config, stream, record_count), max_count)


def list_candidate_nodes(stream: Stream, partition: int) -> tuple[str, ...]:
    """Return the replicas in the order in which they are asked to compute `partition`.

    The second differs between streams, so all others share the work of a failed node.
    """
    rotation, first = divmod(_hash_stream(stream) + partition, len(stream.replicas))
    others = stream.replicas[first + 1 :] + stream.replicas[:first]
    second = rotation % max(len(others), 1)
    return stream.replicas[first], *others[second:], *others[:second]


def choose_slot(stream: Stream, partition: int, reducer_count: int) -> int:
    """Return which of a node's reducers computes `partition`."""
    first_slot = (_hash_stream(stream) >> 32) % count_shared_slots(reducer_count)
    return (first_slot + partition // len(stream.replicas)) % reducer_count


def count_shared_slots(reducer_count: int) -> int:
    """Return how many of a node's first reducers have the small runs. Large ones prefer others."""
    return math.ceil(reducer_count / 2)


def _hash_stream(stream: Stream) -> int:
    return xxh3_64_intdigest(remove_creation_tag(stream.stream_id).encode())
