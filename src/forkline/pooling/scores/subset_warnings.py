"""Finds the metrics and slices of a comparison in which a branch's size predicts its score."""

from dataclasses import replace

import msgspec

from forkline.pooling.queries import Rounds, gather_rounds, route_queries
from forkline.pooling.scores.scored_run import ScoredRun, has_informative_branch_size
from forkline.results import Comparison, ScoreDifference


def mark_informative_subsets(comparison: Comparison, *runs: ScoredRun) -> Rounds[Comparison]:
    """Set `has_informative_branch_size` in the metrics and slices whose interval excludes 0."""
    found_a, found_b = yield from gather_rounds(
        route_queries(side, _find_informative_subsets(comparison, run))
        for side, run in enumerate(runs)
    )
    found = found_a | found_b
    return msgspec.structs.replace(
        comparison,
        metrics={
            name: msgspec.structs.replace(item, has_informative_branch_size=name in found)
            for name, item in comparison.metrics.items()
        },
        slices=[
            msgspec.structs.replace(
                item, has_informative_branch_size=(item.tag, item.value) in found
            )
            for item in comparison.slices
        ],
    )


def _is_decided(item: ScoreDifference) -> bool:
    return item.verdict != "inconclusive"


def _find_informative_subsets(
    comparison: Comparison, run: ScoredRun
) -> Rounds[set[str | tuple[str, str]]]:
    """Return the names of metrics other than `run.metric`, and the (tag, value) of slices."""
    found: set[str | tuple[str, str]] = set()
    for name, item in comparison.metrics.items():
        if name != run.metric and _is_decided(item):
            [fit] = yield from run.fit_samples([run.build_sample(name)])
            if fit and has_informative_branch_size(fit):
                found.add(name)
    tags = [(item.tag, item.value) for item in comparison.slices if _is_decided(item)]
    sample = run.build_sample(run.metric)
    samples = yield from run.limit_repeats(
        [replace(sample, slice_tags=dict([tag])) for tag in tags]
    )
    for batch in run.split_samples(samples):
        for sliced, fit in zip(batch, (yield from run.fit_samples(batch)), strict=True):
            if fit and has_informative_branch_size(fit):
                found.update(sliced.slice_tags.items())
    return found
