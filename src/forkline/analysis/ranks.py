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
from forkline.analysis.compared_runs import MISSING_SCORE_ADVICE, ComparedRuns, prepare_runs
from forkline.analysis.gate_queries import Analysis, AnalyzedRun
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
    compared = yield from prepare_runs(runs, options, allows_refusals=is_filtered)
    pooled = compared.pooled.values()
    summaries = {item.summary.name: item.summary for item in pooled if item.report}
    names = sorted(summaries, key=lambda x: (-options.sign * (summaries[x].estimate or 0), x))
    worse_names, blocked_count = yield from _find_worse_runs(names, compared)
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
        metric=compared.metric,
        confidence=compared.confidence,
        lower_is_better=options.lower_is_better,
        entries=entries,
        tied_for_best=[entry.name for entry in entries if entry.rank.lower == 1],
        excluded=[item.summary for item in pooled if item.error],
        notes=[note] * bool(blocked_count) + list(compared.notes),
    )


def _find_worse_runs(
    names: list[str], compared: ComparedRuns
) -> Analysis[tuple[dict[str, set[str]], int]]:
    """Return the runs that are worse than each, and how many pairs missing scores leave undecided.

    Every pair is compared, because a gate may refuse two runs that a third one separates.
    """
    pair_count, confidence = max(1, len(names) * (len(names) - 1) // 2), compared.confidence
    pair_confidence = max(confidence, 1 - (1 - confidence) / pair_count)
    worse_names, blocked_count = {name: set[str]() for name in names}, 0
    for distance in range(1, len(names)):  # so that only one batch of reports is in memory
        pairs = list(zip(names, names[distance:], strict=False))
        differences = yield from compared.compare_pairs(
            pairs, confidence=pair_confidence, headline_only=True
        )
        for pair, item in zip(pairs, differences, strict=True):
            if (verdict := get_verdict(item.gate_interval)) == "inconclusive":
                blocked_count += get_verdict(item.comparison.interval) != verdict
            else:
                sign = compared.options.sign * (1 if verdict == "a_higher" else -1)
                better, worse = pair[::sign]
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
