"""The differences between two runs on the slices of their common tests."""

import math
import re

import msgspec
from msgspec.structs import replace

from forkline.pooling.queries import Rounds, SideQuery, gather_rounds, route_queries
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.metric_pair import MetricPair
from forkline.pooling.scores.metric_scores import compute_sum_scale
from forkline.pooling.scores.score_explanation import select_slices
from forkline.pooling.scores.score_queries import Sample
from forkline.results import SliceDifference

_WORD_PATTERN = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_OUTCOME_WORD_PATTERN = re.compile(
    r"fail(ed|ing|ure)?s?|passed|errors?|exceptions?|status|exit(code)?|returncode|reason|outcome"
    r"|result|verdict",
    re.IGNORECASE,
)


def compare_slices(pair: MetricPair) -> Rounds[tuple[int, list[SliceDifference]]]:
    """Return the number of slices, and the largest and most changed ones."""
    scale = compute_sum_scale(*(design.scores for design in pair.designs))
    [sums] = yield [SideQuery(0, queries.SliceSumsQuery(pair.sample, scale))]
    slice_count, samples = select_slices(pair.sample, sums)
    # The scores select the slices, so those that are left out count too.
    confidence = 1 - (1 - pair.designs[0].options.confidence) / max(1, slice_count)
    resolved = yield from gather_rounds(map(_resolve_tag_conflicts, samples))
    samples = [sample for sample, _ in resolved]
    for side, design in enumerate(pair.designs):
        limited = yield from route_queries(side, design.limit_repeats(samples))
        samples = list(map(Sample.swap_runs, limited))
    differences = yield from pair.compare_samples(samples, min(confidence, math.nextafter(1, 0)))
    return slice_count, [
        SliceDifference(
            **msgspec.structs.asdict(item), tag=tag, value=value, has_tag_conflicts=has_conflicts
        )
        for item, (sample, has_conflicts) in zip(differences, resolved, strict=True)
        for tag, value in sample.slice_tags.items()
        if item
    ]


def _resolve_tag_conflicts(sample: Sample) -> Rounds[tuple[Sample, bool]]:
    """Return a slice, and whether the runs disagree on its tests.

    Such a tag may describe each run's outcomes, so the slice then has only the tests that `where`
    selects in both runs. A tag that only one run has keeps its tests, unless it names an outcome.
    """
    [(tag, value)] = sample.slice_tags.items()
    query = queries.SliceAgreementQuery(replace(sample, slice_tags={}), tag, value)
    [counts] = yield [SideQuery(0, query)]
    conflict_count, *tagged_counts = counts.tolist()
    if not (conflict_count and (all(tagged_counts) or _has_outcome_name(tag))):
        return sample, conflict_count > 0
    return replace(sample, where=sample.where | sample.slice_tags), True


def _has_outcome_name(tag: str) -> bool:
    """Return whether a word of `tag`, such as that of `exit_status`, names a test's outcome."""
    return any(map(_OUTCOME_WORD_PATTERN.fullmatch, _WORD_PATTERN.findall(tag)))
