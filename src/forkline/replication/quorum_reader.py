"""Agreeing on a stream's content: the quorum read, and the fence that ends a stream."""

from collections.abc import Iterable

from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata.model import Run, Stream
from forkline.replication.quorum import Epochs, Quorums
from forkline.replication.reducers import Selection, get_roster
from forkline.replication.replica_messages import (
    ListBatches,
    ListBeforeFence,
    Listing,
    ListingBeforeFence,
    StoreBatches,
)
from forkline.storage.batch_sets import (
    BatchSet,
    omit_unfinished_transactions,
    subtract_batches,
    unite_batches,
)


class StaleStreamError(UnavailableError):
    """A replica knows a later state of the stream. Read the run's metadata again."""


def select_final(run: Run, stream: Stream) -> Selection:
    """Return the content of a closed or archived stream."""
    return Selection(run.run_id, run.config, stream, stream.manifest or {}, (), get_roster(run))


def select_sealed(run: Run) -> Selection:
    """Return the records of a sealed run."""
    return unite_parts(run, (select_final(run, stream) for stream in run.record_streams))


def unite_parts(run: Run, parts: Iterable[Selection]) -> Selection:
    """Return the selection of a run's records, given that of each record stream."""
    parts_by_id = {part.stream.stream_id: part for part in parts}
    primary = parts_by_id.pop(run.primary_stream.stream_id)
    return replace(primary, others=tuple(parts_by_id.values()))


async def select_by_quorum(
    quorums: Quorums, run: Run, stream: Stream, timeout_seconds: float
) -> Selection:
    """Return the union of a majority's batches, once a majority holds that union durably.

    The union has every acknowledged record. Because it is written back, every later selection
    contains it. If `stream` is fenced, the listing fences that majority, so no further batch can be
    acknowledged. If `stream` is open, only unfenced replicas count: a fenced one may already have
    given the seal a listing without the union.

    Raises:
        StaleStreamError: `stream` is no longer in the given state, or its run has other streams.
    """
    listings = await quorums.gather(stream, ListBatches(stream), Listing, timeout_seconds)
    batch_sets = _get_batch_sets(stream, listings)
    union = omit_unfinished_transactions(unite_batches(batch_sets.values()))
    holders = {
        node: listing
        for node, listing in listings.items()
        if not subtract_batches(union, batch_sets[node])
    }
    request = StoreBatches(stream, union, sources=(*holders, *listings))
    holders = await quorums.gather(stream, request, Listing, timeout_seconds, known_replies=holders)
    # Every majority after an accepted loss has a replica that knows of it. `stream` may be older.
    losses = Epochs(stream.accepted_losses)
    for listing in listings.values():
        losses.observe(listing.accepted_losses)
    stream = replace(stream, accepted_losses=dict(losses))
    holder_names = tuple(_get_batch_sets(stream, holders))
    return Selection(run.run_id, run.config, stream, union, holder_names, get_roster(run))


async def select_before_fence(
    quorums: Quorums, run: Run, stream: Stream, timeout_seconds: float
) -> Selection:
    """Return batches of a stream that is no longer open which every sealer will select.

    A majority held each of them before its fence, as it holds an acknowledged batch.
    """
    if stream.is_final:
        return select_final(run, stream)
    request = ListBeforeFence(stream)
    listings = await quorums.gather(stream, request, ListingBeforeFence, timeout_seconds)
    common, *others = (listing.batches for listing in listings.values())
    for batches in others:
        common = subtract_batches(common, subtract_batches(common, batches))
    common = omit_unfinished_transactions(common)
    return Selection(run.run_id, run.config, stream, common, tuple(listings), get_roster(run))


def _get_batch_sets(stream: Stream, listings: dict[str, Listing]) -> dict[str, BatchSet]:
    batch_sets = {}
    for node, listing in listings.items():
        if listing.batches is None or (listing.is_fenced and stream.state == "open"):
            raise StaleStreamError(f"{node} has fenced {stream.stream_id!r}")
        if listing.placement_version > stream.placement_version and stream.state == "open":
            raise StaleStreamError(f"{node} knows a later placement of {stream.stream_id!r}")
        batch_sets[node] = listing.batches
    return batch_sets
