"""Each test's pass@k and pass^k in one partition. An attempt is a slot with a score."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.selected_scores import SelectedScores
from forkline.pooling.scores.score_queries import Grouping


@dataclass(frozen=True, eq=False)
class Attempts:
    """A slot whose tied records disagree is *mixed*: its chance to pass is their mean."""

    counts: Array  # of each key
    pass_counts: Array  # of each key, without its mixed slots
    mixed_bounds: Array  # the start of each key in `mixed_rates`, and the end of the last
    mixed_rates: Array

    @property
    def nbytes(self) -> int:
        return 3 * self.counts.nbytes + self.mixed_rates.nbytes

    def compute_rates(self, tests: Array, drawn_count: int, needs_all: bool) -> Array:
        """Return the chance of each of `tests` that any, or all, of `drawn_count` attempts pass."""
        rates = np.empty(len(tests))
        arrays = self.counts, self.pass_counts, self.mixed_bounds, self.mixed_rates
        _rate_attempts(tests, arrays, needs_all, np.empty(drawn_count + 1), rates)
        return rates


def get_attempts(scores: SelectedScores, metric: str, grouping: Grouping) -> Attempts:
    """Return the attempts of the records of `grouping` in a pass/fail `metric`."""
    key = "attempts", metric, grouping.cache_key
    return scores.cache.get_or_build(key, lambda: _count_attempts(scores, metric, grouping))


def _count_attempts(scores: SelectedScores, metric: str, grouping: Grouping) -> Attempts:
    selection, key_count = grouping.limited_selection, scores.key_count
    passes, counts, null_weights = scores.get_test_sums(metric, grouping).T[: access.ATTEMPT_COUNT]
    if selection.imputed_score is not None:
        passes, counts = passes + selection.imputed_score * null_weights, counts + null_weights
    slots, entries = scores.get_slots(metric, selection), scores.get_entries(metric, selection)
    ties = np.zeros((slots.slot_count, 3))
    _sum_ties(entries.get_arguments(), np.array(grouping.positions), slots.attempt_slots, ties)
    totals, weights, keys = ties[ties[:, 1] > 0].T
    rates, keys = totals / weights, keys.astype(np.int64)
    counts = np.rint(counts + np.bincount(keys, 1 - weights, key_count)).astype(np.int64)
    passes = np.rint(passes + np.bincount(keys, (rates == 1) - totals, key_count)).astype(np.int64)
    is_mixed = (rates > 0) & (rates < 1)
    rates, keys = rates[is_mixed], keys[is_mixed]
    mixed_counts = np.bincount(keys, minlength=key_count)
    # `_sum_ties` ignores that omitted repeats may displace a tied slot from the repeat limit.
    counts = np.maximum(counts, mixed_counts)
    bounds, rates = np.r_[0, np.cumsum(mixed_counts)], rates[np.lexsort((rates, keys))]
    return Attempts(counts, passes.clip(0, counts - mixed_counts), bounds, rates)


@compile_kernel
def _sum_ties(entries: Any, positions: Any, slots: Any, ties: Any) -> None:
    """Write the total, the weight and the key of each slot in which several attempts count."""
    repeat_limit, null_score, imputed_score, _ = entries[4]
    null_score = imputed_score if np.isnan(null_score) else null_score
    for record in positions:
        start, attempt = entries[1][record, access.TIES_START], 0
        if start < 0:
            continue
        keys = access.load_keys(entries, record)
        for i in range(len(keys)):
            for repeat in range(access.get_repeat_count(entries, record, i)):
                score = access.get_score(entries, record, attempt)
                score = null_score if np.isnan(score) else score
                weight = access.get_attempt_weight(entries, record, attempt)
                if 0 < weight < 1 and repeat < repeat_limit and not np.isnan(score):
                    row = ties[slots[start + attempt]]
                    row[0], row[1], row[2] = row[0] + weight * score, row[1] + weight, keys[i]
                attempt += 1


@compile_kernel
def _rate_attempts(tests: Any, attempts: Any, needs_all: bool, chances: Any, rates: Any) -> None:
    """A hit is a pass if `needs_all`, and otherwise a failure.

    `chances[j]` is the probability that j attempts, drawn without replacement, are all hits. A
    further attempt is among j of n with the probability j / n.
    """
    counts, pass_counts, mixed_bounds, mixed_rates = attempts
    for index, test in enumerate(tests):
        mixed = mixed_rates[mixed_bounds[test] : mixed_bounds[test + 1]]
        count, chances[0] = counts[test] - len(mixed), 1.0
        hit_count = pass_counts[test] if needs_all else count - pass_counts[test]
        for j in range(len(chances) - 1):
            chances[j + 1] = chances[j] * (max(0, hit_count - j) / max(1, count - j))
        for rate in mixed:
            count, hit_rate = count + 1, rate if needs_all else 1 - rate
            for j in range(min(count, len(chances) - 1), 0, -1):
                chances[j] = ((count - j) * chances[j] + j * hit_rate * chances[j - 1]) / count
        rates[index] = chances[-1] if needs_all else 1 - chances[-1]
