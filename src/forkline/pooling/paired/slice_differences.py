"""The differences between two runs on the slices of their common tests."""

import math
import re
from dataclasses import replace

from msgspec import structs

from forkline.pooling.design.metric_scores import compute_sum_scale
from forkline.pooling.paired.metric_pair import MetricPair
from forkline.pooling.paired.run_summary import summarize_design
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds, route_queries
from forkline.pooling.queries.paired_queries import SliceAgreementQuery
from forkline.pooling.queries.score_queries import Sample, SliceSumsQuery
from forkline.pooling.scores.score_explanation import select_slices
from forkline.results import SliceDifference

_MAX_ROUND_BYTES = 2**22
_WORD_PATTERN = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_OUTCOME_WORD_PATTERN = re.compile(
    r"fail(ed|ing|ure)?s?|passed|errors?|exceptions?|status|exit(code)?|returncode|reason|outcome"
    r"|result|verdict",
    re.IGNORECASE,
)


def compare_slices(pair: MetricPair) -> Rounds[tuple[int, list[SliceDifference]]]:
    """Return the number of slices, and the largest and most changed ones."""
    whole_runs, scale = pair.whole_runs, compute_sum_scale(*(x.traits for x in pair.sides))
    [sums] = yield [whole_runs.build_query(SliceSumsQuery(pair.sample, scale))]
    slice_count, samples = select_slices(pair.sample, sums)
    # The scores select the slices, so those that are left out count too.
    confidence = min(1 - (1 - pair.confidence) / max(1, slice_count), math.nextafter(1, 0))
    rounds = gather_rounds(map(_resolve_tag_conflicts, samples))
    resolved = yield from whole_runs.route_queries(rounds)
    pairs = [replace(pair, sample=sample, confidence=confidence) for sample, _ in resolved]
    for side in range(len(pair.designs)):
        indexes = [index for index, (_, has_conflicts) in enumerate(resolved) if not has_conflicts]
        yield from route_queries(side, _limit_repeats(pairs, indexes, side))
    tasks = (item.compute_difference() for item in pairs)
    differences = yield from gather_rounds(tasks, _MAX_ROUND_BYTES)
    return slice_count, [
        SliceDifference(
            **structs.asdict(item), tag=tag, value=value, has_tag_conflicts=has_conflicts
        )
        for item, (sample, has_conflicts) in zip(differences, resolved, strict=True)
        for tag, value in sample.slice_tags.items()
        if item
    ]


def _limit_repeats(pairs: list[MetricPair], indexes: list[int], side: int) -> Rounds[None]:
    """Let the `pairs` at `indexes` count the repeats that the run `side` has on their slices."""
    if not indexes:
        return
    (design, *imputed), metric = pairs[0].designs[side], pairs[0].sides[side]
    samples = [
        structs.replace(design.sample, slice_tags=pairs[n].sample.slice_tags) for n in indexes
    ]
    variants = {design.selected.repeat_limit: (design, metric.variants[0])}
    for index, sample in zip(indexes, (yield from design.limit_repeats(samples)), strict=True):
        if (limit := sample.grouping.repeat_limit) not in variants:
            limited = replace(design, selected=structs.replace(design.selected, repeat_limit=limit))
            variants[limit] = limited, (yield from summarize_design(limited))
        sides, designs = [*pairs[index].sides], [*pairs[index].designs]
        designs[side] = [variants[limit][0], *imputed]
        sides[side] = structs.replace(metric, variants=[variants[limit][1], *metric.variants[1:]])
        pairs[index] = replace(pairs[index], sides=sides, designs=designs)


def _resolve_tag_conflicts(sample: Sample) -> Rounds[tuple[Sample, bool]]:
    """Return a slice, and whether the runs disagree on its tests.

    Such a tag may describe each run's outcomes, so the slice then has only the tests that `where`
    selects in both runs. A tag that only one run has keeps its tests, unless it names an outcome.
    """
    [(tag, value)] = sample.slice_tags.items()
    [counts] = yield [SliceAgreementQuery(structs.replace(sample, slice_tags={}), tag, value)]
    conflict_count, *tagged_counts = counts.tolist()
    if not (conflict_count and (all(tagged_counts) or _has_outcome_name(tag))):
        return sample, conflict_count > 0
    return structs.replace(sample, where=sample.where | sample.slice_tags), True


def _has_outcome_name(tag: str) -> bool:
    """Return whether a word of `tag`, such as that of `exit_status`, names a test's outcome."""
    return any(map(_OUTCOME_WORD_PATTERN.fullmatch, _WORD_PATTERN.findall(tag)))
