"""The objects that hold a cluster's metadata: their names, content and order."""

from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple, TypeVar

import msgspec
import zstandard

from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_store import MissingObjectError, ObjectStore, read_whole_object
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import CorruptDataError, ObjectStoreError, UnavailableError
from forkline.metadata.model import Run, decode_value, encode_value
from forkline.rpc.transport import Handlers, PeerRequest

FIRST_PASS_NUMBER = 100_000  # a lower one was written by 0.5.0
MAX_LISTING_COUNT = 4

T = TypeVar("T")


class SegmentName(NamedTuple):
    """A segment's name. Of the segments with one run, `list_segments` puts the newest first."""

    generation_number: int
    revision: int  # each value includes its run's commits up to this one
    pass_number: int  # exceeds that of every segment that the bucket had when the pass began

    @property
    def rank(self) -> tuple[int, ...]:
        """A return to older disks lowers the generation and the revision, but never the pass.

        0.5.0 could write a segment of the next pass, and then continue the previous pass. So the
        passes of its segments only break ties.
        """
        return (self.pass_number if self.pass_number >= FIRST_PASS_NUMBER else 0), *self

    def format_name(self, nonce: bytes) -> str:
        generation_number, revision, pass_number = self
        return f"{generation_number:06d}-{revision:016d}-{pass_number:06d}-{nonce.hex()}"


def parse_segment_name(key: str) -> SegmentName | None:
    numbers = key.rpartition("/")[2].split("-")[:-1]
    is_valid = len(numbers) == len(SegmentName._fields) and all(map(str.isdecimal, numbers))
    return SegmentName(*map(int, numbers)) if is_valid else None


class _Segment(msgspec.Struct, frozen=True):
    compressed_runs: bytes


def encode_segment(runs: list[Run]) -> bytes:
    return encode_value(_Segment(zstandard.compress(msgspec.msgpack.encode(runs))))


def decode_segment(content: bytes) -> list[Run]:
    """Raises `CorruptDataError` for damage, and `ConfigurationError` for a later format."""
    try:
        payload = zstandard.decompress(decode_value(content, _Segment).compressed_runs)
        return msgspec.msgpack.decode(payload, type=list[Run])
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise CorruptDataError(f"a segment has no valid runs: {error}") from None


async def list_segments(store: ObjectStore, directory: str) -> list[tuple[SegmentName, str]]:
    """Return the names and the keys, the newest first.

    The order is by `rank`, except that the generations of 0.5.0 are ordered by their last passes.
    That release numbered each pass above all in the bucket, also after a return to older disks.
    """
    keys = await store.list_keys(directory)
    segments = [(name, key) for key in keys if (name := parse_segment_name(key))]
    last_passes: dict[int, int] = defaultdict(int)  # of 0.5.0, by generation
    for (generation_number, _, pass_number), _ in segments:
        if pass_number < FIRST_PASS_NUMBER:
            last_passes[generation_number] = max(last_passes[generation_number], pass_number)

    def get_sort_key(item: tuple[SegmentName, str]) -> tuple[int, SegmentName, str]:
        name, key = item
        return max(name.pass_number, last_passes[name.generation_number]), name, key

    return sorted(segments, key=get_sort_key, reverse=True)


async def read_saved_runs(store: ObjectStore, key: str) -> list[Run] | None:
    """Return None if the segment does not exist, and no runs if it is damaged."""
    try:
        content = await read_whole_object(store, key)
        try:
            return decode_segment(content)
        except CorruptDataError:
            if await read_whole_object(store, key) != content:
                raise ObjectStoreError(f"{key!r} was damaged in transit") from None
            return []
    except MissingObjectError:
        return None
    except ObjectStoreError as error:
        raise ObjectStoreError(
            f"{error}; if only the segment {key!r} stays unreadable, run `forkline cluster scrub`, "
            "and then delete that object"
        ) from None


async def index_segments(
    store: ObjectStore, directory: str, index: dict[str, T], summarize: Callable[[list[Run]], T]
) -> None:
    """Make `index` map each key of one listing to `summarize` of that segment's runs.

    A segment that vanishes has a successor, which only a further listing shows.
    """
    for _ in range(MAX_LISTING_COUNT):
        keys = [key for _, key in await list_segments(store, directory)]
        for key in keys:
            if key not in index and (runs := await read_saved_runs(store, key)) is not None:
                index[key] = summarize(runs)
        if all(key in index for key in keys):
            for key in index.keys() - keys:
                del index[key]
            return
    raise UnavailableError(f"the object store lists segments in {directory!r} that it lacks")


async def write_segment(store: ObjectStore, key: str, runs: list[Run]) -> None:
    """Raises `ObjectStoreError` unless the segment was read back intact."""
    await store.write_object(key, content := encode_segment(runs))
    with suppress(CorruptDataError):
        if await read_whole_object(store, key) == content:
            return
    await store.delete_object(key)
    raise ObjectStoreError(f"the object store has damaged {key!r}")


class ListSegments(PeerRequest, frozen=True):
    """Reply: the names of that cluster's segments, the newest first."""

    cluster_id: str


class ReadSegment(PeerRequest, frozen=True):
    """Reply: the segment's content, or None if it does not exist."""

    cluster_id: str
    name: str


class HoldObjects(PeerRequest, frozen=True):
    """Reply: None, once the bucket has the node's hold on that cluster's objects."""

    cluster_id: str


class SegmentService:
    """Reads segments for the node's ingress processes, which do not open the object store.

    Only a node whose bucket has the cluster's marker can tell that a segment does not exist.

    Args:
        prepare_restore: Holds a cluster's objects, as before each read of one of its segments.
    """

    def __init__(
        self,
        store: ObjectStore,
        monitor: ObjectStoreMonitor,
        prepare_restore: Callable[[str], Awaitable[None]],
    ) -> None:
        self._store = store
        self._monitor = monitor
        self._prepare_restore = prepare_restore

    def get_handlers(self) -> Handlers:
        return {
            ListSegments: self.list_segments,
            ReadSegment: self.read_segment,
            HoldObjects: self.hold_objects,
        }

    async def hold_objects(self, request: HoldObjects) -> None:
        await self._prepare_restore(request.cluster_id)

    async def list_segments(self, request: ListSegments) -> list[str]:
        await self._monitor.require_marker()
        directory = ObjectLayout(request.cluster_id).segment_directory
        return [key.rpartition("/")[2] for _, key in await list_segments(self._store, directory)]

    async def read_segment(self, request: ReadSegment) -> bytes | None:
        await self._monitor.require_marker()
        await self._prepare_restore(request.cluster_id)
        directory = ObjectLayout(request.cluster_id).segment_directory
        try:
            return await read_whole_object(self._store, f"{directory}/{request.name}")
        except MissingObjectError:
            return None
