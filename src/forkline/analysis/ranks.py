"""Simultaneous rank intervals, from a gate on each pair of runs.

Each pair is compared at the confidence of Bonferroni's correction. A run's best rank is 1 plus the
number of runs that are significantly better, and its worst rank follows from those that are worse.
If all pairwise intervals hold, so do all rank intervals. See journal/ranks-and-trends.md.
"""

from collections.abc import Sequence

import msgspec

from forkline.analysis.analysis_schema import (
    AnalysisOptions,
    RankEntry,
    RankInterval,
    RankReport,
)
from forkline.analysis.gate_queries import (
    MISSING_SCORE_ADVICE,
    Analysis,
    AnalyzedRun,
    add_context,
    compare_pairs,
    get_shared_settings,
    summarize_runs,
)
from forkline.errors import InvalidRequestError
from forkline.results import get_verdict

MAX_RANKED_RUN_COUNT = 200  # The number of comparisons is quadratic.


def compute_ranking(
    runs: Sequence[AnalyzedRun], options: AnalysisOptions, *, is_filtered: bool = False
) -> Analysis[RankReport]:
    """Rank `runs`. One that a gate refuses is an error, or with `is_filtered` is `excluded`."""
    if len(runs) > MAX_RANKED_RUN_COUNT:
        raise InvalidRequestError(
            f"a ranking takes at most {MAX_RANKED_RUN_COUNT} runs, got {len(runs):,}"
        )
    pooled = yield from summarize_runs(runs, options)
    for item in () if is_filtered else pooled:
        if item.error:
            raise add_context(item.error, item.summary.name)
    metric, confidence = get_shared_settings(pooled)
    summaries = {item.summary.name: item.summary for item in pooled if item.report}
    names = sorted(summaries, key=lambda x: (-options.sign * (summaries[x].estimate or 0), x))
    worse_names, blocked_count = yield from _find_worse_runs(names, options, confidence)
    entries = [
        RankEntry(
            **msgspec.structs.asdict(summaries[name]),
            rank=RankInterval(
                1 + sum(name in worse for worse in worse_names.values()),
                len(names) - len(worse_names[name]),
            ),
            better_than=[other for other in names if other in worse_names[name]],
        )
        for name in _sort_by_verdicts(names, worse_names)
    ]
    note = f"missing scores leave {blocked_count:,} pairs undecided; {MISSING_SCORE_ADVICE}"
    return RankReport(
        metric=metric,
        confidence=confidence,
        lower_is_better=options.lower_is_better,
        entries=entries,
        tied_for_best=[entry.name for entry in entries if entry.rank.lower == 1],
        excluded=[item.summary for item in pooled if item.error],
        notes=[note] if blocked_count else [],
    )


def _find_worse_runs(
    names: list[str], options: AnalysisOptions, confidence: float
) -> Analysis[tuple[dict[str, set[str]], int]]:
    """Return the runs that are worse than each, and how many pairs missing scores leave undecided.

    `names` are sorted by estimate, and near pairs are compared first. If A is better than B and B
    than C, then A is better than C without a comparison, unless each pair has tests of its own.
    """
    pair_count = max(1, len(names) * (len(names) - 1) // 2)
    pair_confidence = 1 - (1 - confidence) / pair_count
    worse_names, blocked_count = {name: set[str]() for name in names}, 0
    for distance in range(1, len(names)):
        pairs = []
        for first, second in zip(names, names[distance:], strict=False):
            is_implied = any(second in worse_names[middle] for middle in worse_names[first])
            if is_implied and not options.allow_different_tests:
                worse_names[first].add(second)
            else:
                pairs.append((first, second))
        differences = yield from compare_pairs(
            pairs, options, confidence=pair_confidence, headline_only=True
        )
        for pair, item in zip(pairs, differences, strict=True):
            if (verdict := get_verdict(item.gate_interval)) == "inconclusive":
                blocked_count += get_verdict(item.comparison.interval) != verdict
            else:
                better, worse = pair[:: options.sign * (1 if verdict == "a_higher" else -1)]
                worse_names[better].add(worse)
    return worse_names, blocked_count


def _sort_by_verdicts(names: list[str], worse_names: dict[str, set[str]]) -> list[str]:
    """Move each run behind the better ones. With different tests, its estimate can be higher."""
    remaining, ordered = list(names), []
    while remaining:
        beaten = set[str]().union(*map(worse_names.__getitem__, remaining))
        ordered.append(min(remaining, key=beaten.__contains__))
        remaining.remove(ordered[-1])
    return ordered
