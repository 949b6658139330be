"""Agreeing on a stream's content: the quorum read, and the fence that ends a stream."""

import functools
import itertools
from collections.abc import Iterable

from msgspec.structs import replace

from forkline.errors import StorageFullError, UnavailableError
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
from forkline.replication.witness.homes import Voters
from forkline.storage.batch_sets import (
    BatchSet,
    intersect_batches,
    omit_unfinished_transactions,
    subtract_batches,
    unite_batches,
)

OPTIONAL_LISTING_SECONDS = 1.0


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

    If full disks refuse the union, this returns the batches that a majority already holds. Those
    include every acknowledged or selected batch, but only the listings of all replicas show them.

    Raises:
        StaleStreamError: `stream` is no longer in the given state, or its run has other streams.
    """
    listings = await quorums.gather(stream, ListBatches(stream), Listing, timeout_seconds)
    union = omit_unfinished_transactions(unite_batches(_get_batch_sets(stream, listings).values()))
    holders = _filter_holders(stream, listings, union)
    request = StoreBatches(stream, union, sources=(*holders, *listings))
    try:
        holders = await quorums.gather(
            stream, request, Listing, timeout_seconds, known_replies=holders
        )
    except StorageFullError as error:
        listings = await _list_all_replicas(quorums, stream, error)
        union = _select_majority_batches(stream, listings)
        holders = _filter_holders(stream, listings, union)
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
    common = functools.reduce(intersect_batches, (item.batches for item in listings.values()))
    common = omit_unfinished_transactions(common)
    return Selection(run.run_id, run.config, stream, common, tuple(listings), get_roster(run))


async def _list_all_replicas(
    quorums: Quorums, stream: Stream, error: StorageFullError
) -> dict[str, Listing]:
    """Raise `error` unless all replicas answer a write-back of nothing, which needs no space."""
    voters = Voters(stream.replicas, len(stream.replicas), stream.epochs)
    request = StoreBatches(stream, {}, sources=())
    try:
        return await quorums.gather(voters, request, Listing, OPTIONAL_LISTING_SECONDS)
    except UnavailableError:
        raise error from None


def _select_majority_batches(stream: Stream, listings: dict[str, Listing]) -> BatchSet:
    majorities = itertools.combinations(_get_batch_sets(stream, listings).values(), stream.majority)
    common_sets = (functools.reduce(intersect_batches, majority) for majority in majorities)
    return omit_unfinished_transactions(unite_batches(common_sets))


def _filter_holders(
    stream: Stream, listings: dict[str, Listing], batches: BatchSet
) -> dict[str, Listing]:
    held = _get_batch_sets(stream, listings)
    return {node: listings[node] for node in held if not subtract_batches(batches, held[node])}


def _get_batch_sets(stream: Stream, listings: dict[str, Listing]) -> dict[str, BatchSet]:
    batch_sets = {}
    for node, listing in listings.items():
        if listing.batches is None or (listing.is_fenced and stream.state == "open"):
            raise StaleStreamError(f"{node} has fenced {stream.stream_id!r}")
        if listing.placement_version > stream.placement_version and stream.state == "open":
            raise StaleStreamError(f"{node} knows a later placement of {stream.stream_id!r}")
        batch_sets[node] = listing.batches
    return batch_sets
