"""Step 3: decide which kinds of evidence stand for samples, and which only group workers.

Unique IDs of one kind dilute the overlap in another, so each kind that may be the samples is a
separate hypothesis, and the interval uses the least favorable one.
"""

import dataclasses

import numpy as np

from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import sum_ordered
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.records.record_layout import ALL_KINDS_MASK, KIND_MASKS, UNSPECIFIED_KIND_MASK

# Fewer IDs in a record, such as a system prompt, are settings of the worker and not its samples.
MIN_SAMPLE_ID_COUNT = 4
# Where no kind names the tests, they are at least this fraction of the samples, as if half were
# shared and each had ten repeats. Without a limit, a few common IDs could stand for all tests.
MIN_TEST_FRACTION = 1 / 20
_LOAD_TOLERANCE = 1e-6
GROUPING_KINDS = ("observation", "prompt", "base_model")
FLAT_KIND = "flat"  # stands for the IDs of a flat list


def list_sample_masks(columns: RecordColumns, units: Units) -> list[int]:
    """Return the mask of all kinds that stand for samples, then each that may do so alone."""
    sizes = {mask: sizes[units.rows] for mask, sizes in columns.view_sizes.items()}
    test_case = KIND_MASKS["test_case"]
    kinds = [mask for mask in (test_case, UNSPECIFIED_KIND_MASK) if sizes[mask].any()]
    single_kinds = [test_case] if test_case in kinds else []
    min_fraction = 1 / 2 if kinds else MIN_TEST_FRACTION
    middle = len(units.rows) // 2  # Sorting is vectorized, and so faster than `np.median`.
    masks = [KIND_MASKS[kind] for kind in GROUPING_KINDS]
    medians = {mask: np.sort(sizes[mask])[middle] for mask in masks if sizes[mask].any()}
    for mask, median in medians.items():
        if mask != KIND_MASKS["base_model"] and median >= MIN_SAMPLE_ID_COUNT:
            kinds.append(mask)
            if median >= min_fraction * np.sort(units.sample_counts)[middle]:
                single_kinds.append(mask)
    if not kinds:
        # Without test cases, the samples can only be the observations or the prompts.
        kinds = [mask for mask in medians if mask != KIND_MASKS["base_model"]] or [*medians]
        kinds = [max(kinds, key=medians.__getitem__)]
    if len(kinds) == 1:
        return kinds
    return [ALL_KINDS_MASK & ~sum(mask for mask in medians if mask not in kinds), *single_kinds]


def _list_undiluted_views(columns: RecordColumns, view: View) -> Rounds[list[View]]:
    """Return `view` without the private IDs by which flat lists exceed their sample counts."""
    sample_counts = columns.sample_counts[view.rows]
    excess_counts = columns.view_sizes[UNSPECIFIED_KIND_MASK][view.rows] - sample_counts
    if excess_counts.max() < MIN_SAMPLE_ID_COUNT:
        return []
    private_counts, _ = yield from view.count_owned_ids(np.arange(len(view.rows)), True)
    # A few shared IDs are settings. A record of very few samples is an episode over all of its IDs.
    shared_counts = view.sizes - private_counts
    is_diluted = (sample_counts >= MIN_SAMPLE_ID_COUNT) | (shared_counts <= 2 * sample_counts)
    is_diluted &= shared_counts >= MIN_SAMPLE_ID_COUNT
    omitted = np.clip(excess_counts, 0, private_counts) * is_diluted
    return [view.omit_private_ids(omitted)] if omitted.any() else []


def select_views(
    columns: RecordColumns, units: Units, masks: list[int]
) -> Rounds[tuple[list[View], Floats]]:
    """Return the views of `masks` that can matter, most shared first, and the first one's loads.

    The load of a unit is the mean number of units that hold one of its IDs.
    """
    views = [build_view(columns, mask, units.rows) for mask in masks]
    views += yield from _list_undiluted_views(columns, views[0])
    ones = np.ones(len(views[0].rows))
    overlaps = yield from gather_rounds(view.multiply_overlaps(ones) for view in views)
    loads = [np.rint(overlap) / view.sizes for view, overlap in zip(views, overlaps, strict=True)]
    first = int(np.argmax([sum_ordered(load) for load in loads]))
    others = [
        view
        for view, load in zip(views, loads, strict=True)
        if (load > loads[first] * (1 + _LOAD_TOLERANCE)).any()
    ]
    is_disjoint = bool((loads[first] == 1).all())
    return [dataclasses.replace(views[first], is_disjoint=is_disjoint), *others], loads[first]
