"""Each test's pass@k and pass^k in one partition. An attempt is a slot with a score."""

from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.answers.grouped_scores import get_table
from forkline.pooling.answers.sample_cells import SampleCells, SampleTests
from forkline.pooling.answers.selected_scores import SelectedScores, identify_entries
from forkline.pooling.answers.slots import number_slots
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.kept_tables import Changes, KeptTable, TableRequest, build_request
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.numerics.key_groups import find_first_rows, number_keys, number_labels
from forkline.pooling.queries.moment_queries import PassRatesQuery
from forkline.pooling.queries.score_queries import Grouping

# The *outcome* of a slot counts its failures, passes and nulls in so many bits each.
_COUNT_BITS = 21
# Columns of a tied slot, after those of `TiedSlotTable.sums`. The outcome starts as three counts.
_OUTCOME, _KEY = 4, 7
_ONE = 2**36  # a weight of 1 in fixed point


class Attempts(NamedTuple):
    """A slot whose tied records disagree is *mixed*: its chance to pass is their mean."""

    counts: Array
    pass_counts: Array  # without the mixed slots
    mixed_bounds: Array  # the start of each key's rows in `mixed`, and the end of the last
    mixed: Array  # rows of a chance and its number of slots

    @property
    def nbytes(self) -> int:
        return sum(array.nbytes for array in self)


class RateTable(NamedTuple):
    """The rates of some tests. Those with equal attempts share a *profile*."""

    profiles: Array  # of each test
    rates: Array  # by profile and rate
    rate_counts: Array  # of each profile: how many of the rates it has the attempts for


class TiedSlotTable(KeptTable):
    """The slots in which several attempts count. A label is a trial's unit.

    `keys` are sorted, and have a test above the index of an outcome. Their `sums` are the number of
    such slots, and the weights of their failures, passes and nulls.
    """

    has_joint_labels = True

    def __init__(self, _: None) -> None:
        super().__init__()
        self.keys, self.sums = np.empty(0, np.int64), np.empty((0, 4), np.int64)
        self.outcome_indexes: dict[int, int] = {}

    @property
    def nbytes(self) -> int:
        return self.keys.nbytes + self.sums.nbytes

    def apply_changes(self, request: TableRequest[Any], changes: Changes) -> None:
        all_keys, all_sums, indexes = [self.keys], [self.sums], self.outcome_indexes
        for entries, rows, units, sign in self.list_steps(request, changes):
            numbers = number_slots(entries, rows, units)
            slots = np.zeros((numbers.slot_count, _KEY + 1), np.int64)
            _sum_ties(entries.get_reader(), rows, numbers, slots)
            slots = slots[slots[:, 0] > 0]
            outcomes, inverse = number_keys(slots[:, _OUTCOME])
            outcomes[:] = [indexes.setdefault(x, len(indexes)) for x in outcomes.tolist()]
            all_keys.append(slots[:, _KEY] << 32 | outcomes[inverse])
            all_sums.append(sign * slots[:, :_OUTCOME])
        if len(keys := np.concatenate(all_keys)) > len(self.keys):
            order = np.argsort(keys)
            starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
            sums = np.add.reduceat(np.concatenate(all_sums).take(order, axis=0), starts)
            is_used = sums[:, 0] > 0
            self.keys, self.sums = keys[order[starts[is_used]]], sums.compress(is_used, axis=0)


def get_attempts(scores: SelectedScores, metric: str, grouping: Grouping) -> Attempts:
    """Return the attempts of the records of `grouping` in a pass/fail `metric`."""
    key = "attempts", metric, grouping.cache_key
    return scores.cache.get_or_build(key, lambda: _count_attempts(scores, metric, grouping))


def tabulate_rates(attempts: Attempts, keys: Array, attempt_counts: list[int]) -> RateTable:
    """Return the rates of `keys` for each of `attempt_counts`."""
    counts = np.array(attempt_counts)
    _describe_attempts(attempts, keys, words := np.zeros((4, len(keys))))
    firsts, profiles = number_labels(find_first_rows(*words.view(np.int64)))
    rates = np.zeros((len(firsts), len(counts), 2))
    _rate_attempts(keys[firsts], attempts, counts, np.empty((4, counts[-1] + 1)), rates)
    rate_counts = 2 * counts.searchsorted(attempts.counts[keys[firsts]], "right")
    return RateTable(profiles, rates.reshape(len(firsts), 2 * len(counts)), rate_counts)


def sum_pass_rates(subset: SampleCells, query: PassRatesQuery) -> list[Array]:
    """Return this partition's answer to `query`, whose sample is `subset`."""
    scores, sample, factors = subset.scores, query.sample, []
    attempts = get_attempts(scores, sample.metric, sample.grouping)
    for grouping in query.groupings:
        labels = np.full(len(subset.is_selected), -1, np.int32)
        table = get_table(scores, sample.metric, sample.regroup(grouping).grouping)
        with subset.open_cells(table) as cells:
            _label_keys(cells, grouping.group_count, labels)
        factors.append((labels, grouping.group_count))
    rates = tabulate_rates(attempts, subset.list_keys(), query.attempt_counts)
    return sum_rates(subset, query, rates, factors)


def sum_rates(
    tests: SampleTests, query: PassRatesQuery, table: RateTable, factors: list[tuple[Array, int]]
) -> list[Array]:
    """`table` has the selected `tests`. `factors` has each key's group, and the group count."""
    weights, answer = tests.weigh_tests(query.sample, query.centering)[1][tests.is_selected], []
    tags = [(tests.label_keys(tag), len(tag.hashes)) for tag in query.tags]
    for index, (labels, count) in enumerate(tags + factors):
        sums = np.zeros((count + 1, 4 if index else 8, table.rates.shape[1]), np.int64)
        columns = table.profiles, labels[tests.is_selected], weights
        _sum_rates(columns, table[1:], float(query.centering.scale), sums)
        sums[:, :3] = sums[:, :3, ::-1].cumsum(axis=2)[:, :, ::-1]
        answer.append(sums)
    return answer


def _count_attempts(scores: SelectedScores, metric: str, grouping: Grouping) -> Attempts:
    selection, table = grouping.limited_selection, get_table(scores, metric, grouping)
    codes = table.entries.state.codes
    units = scores.get_executions(selection.executions).trial_units
    has_ties = (codes >= 2 * access.NO_TIES) | (codes & access.HAS_TIE_LIST > 0)
    labels = np.where(has_ties & (table.groups.groups >= 0), units, np.int32(-1))
    name = table.groups.worker_digest, identify_entries(selection)
    request = build_request(TiedSlotTable, None, metric, table.entries, labels, name)
    with scores.tables.open_table(request) as tied:
        ties = tied.keys, tied.sums, np.array(list(tied.outcome_indexes), np.int64)
    null_scores = (
        np.nan if x is None else float(x) for x in (selection.null_score, selection.imputed_score)
    )
    counts, mixed = np.empty((3, scores.key_count + 1), np.int64), np.empty((len(ties[0]), 2))
    _merge_attempts(table.key_sums, ties, tuple(null_scores), counts, mixed)
    return Attempts(counts[0, :-1], counts[1, :-1], counts[2], mixed)


@compile_kernel
def _sum_ties(reader: Any, rows: Any, numbers: Any, slots: Any) -> None:
    """Fill the row of each tied slot."""
    for index, row in enumerate(rows):
        attempt = 0
        for i in range(access.load_keys(reader, row, 0)):
            for repeat in range(access.get_repeat_count(reader, row, i)):
                weight = access.get_attempt_weight(reader, row, attempt)
                if 0 < weight < 1 and repeat < reader.rule.repeat_limit:
                    score = access.get_score(reader, row, attempt)
                    slot = slots[numbers.slots[numbers.starts[index] + attempt]]
                    column = 2 if np.isnan(score) else int(score > 0)
                    slot[0] = 1
                    slot[_KEY] = reader.keys[i]
                    slot[1 + column] += int(weight * _ONE)
                    slot[_OUTCOME + column] += 1
                attempt += 1
    for slot in slots:
        divisor = 1 + (slot[_OUTCOME:_KEY].sum() >> _COUNT_BITS)  # Only the ratios matter.
        for column in range(3):
            count, slot[_OUTCOME + column] = slot[_OUTCOME + column] // divisor, 0
            slot[_OUTCOME] |= count << column * _COUNT_BITS


@compile_kernel
def _merge_attempts(key_sums: Any, ties: Any, null_scores: Any, counts: Any, mixed: Any) -> None:
    """Write the arguments of `Attempts`. A tied slot with a score is one whole attempt."""
    (keys, sums, outcomes), (null_score, imputed_score), index, end = ties, null_scores, 0, 0
    null_score = imputed_score if np.isnan(null_score) else null_score
    null_factor, null_score = (0.0, 0.0) if np.isnan(null_score) else (1.0, null_score)
    counts[2, 0], mask = 0, 2**_COUNT_BITS - 1
    for key in range(key_sums.shape[1]):
        passes = key_sums[access.TOTAL, key]
        count = key_sums[access.SCORE_WEIGHT, key]
        mixed_count = 0
        if not np.isnan(imputed_score):
            passes += imputed_score * key_sums[access.NULL_WEIGHT, key]
            count += key_sums[access.NULL_WEIGHT, key]
        added_passes = added_count = 0  # Integers, because outcomes are in arrival order.
        while index < len(keys) and keys[index] >> 32 == key:
            outcome, row, index = outcomes[keys[index] & (2**32 - 1)], sums[index], index + 1
            pass_count, null_count = outcome >> _COUNT_BITS & mask, outcome >> 2 * _COUNT_BITS
            size = (outcome & mask) + pass_count + null_factor * null_count
            if size:
                rate = (pass_count + null_score * null_count) / size
                added_count += row[0] * _ONE - row[1] - row[2] - int(null_factor) * row[3]
                added_passes += row[0] * _ONE * (rate == 1) - row[2] - int(null_score * row[3])
                if 0 < rate < 1:
                    new_row_count = _insert_rate(mixed, counts[2, key], end, rate, row[0])
                    end += new_row_count
                    mixed_count += row[0]
        # `_sum_ties` ignores that omitted repeats may displace a tied slot from the repeat limit.
        counts[0, key] = max(mixed_count, int(np.rint(count + added_count / _ONE)))
        pass_count = int(np.rint(passes + added_passes / _ONE))
        counts[1, key] = min(max(0, pass_count), counts[0, key] - mixed_count)
        counts[2, key + 1] = end


@compile_inline_helper
def _insert_rate(mixed: Any, start: Any, end: Any, rate: float, slot_count: Any) -> Any:
    """Add to the rows from `start` to `end`, whose rates ascend, and count the new rows."""
    while start < end and mixed[start, 0] < rate:
        start += 1
    if start < end and mixed[start, 0] == rate:
        mixed[start, 1] += slot_count
        return 0
    for row in range(end, start, -1):
        mixed[row, 0], mixed[row, 1] = mixed[row - 1, 0], mixed[row - 1, 1]
    mixed[start, 0], mixed[start, 1] = rate, slot_count
    return 1


@compile_kernel
def _describe_attempts(attempts: Any, keys: Any, words: Any) -> None:
    """Keys with several mixed rates share no profile."""
    counts, pass_counts, bounds, mixed = attempts
    for i, key in enumerate(keys):
        words[0, i], words[1, i] = counts[key], pass_counts[key]
        if bounds[key + 1] == bounds[key] + 1:
            words[2, i], words[3, i] = mixed[bounds[key], 0], mixed[bounds[key], 1]
        elif bounds[key + 1] > bounds[key]:
            words[3, i] = key + 1


@compile_inline_helper
def _expand_binomial(count: Any, factor: float, size: Any, coefficients: Any) -> None:
    """Write the first `size` coefficients of (1 + `factor` x)**`count`."""
    for j in range(size):
        coefficients[j] = max(0, count - j) * factor / (j + 1)
    product = 1.0
    for j in range(size):
        coefficients[j], product = product, product * coefficients[j]


@compile_kernel
def _rate_attempts(tests: Any, attempts: Any, draws: Any, scratch: Any, rates: Any) -> None:
    """A hit is a pass for pass^k, and a failure for pass@k.

    The chance that k attempts, drawn without replacement, are all hits is the coefficient of x**k
    in the product of (1 + chance of a hit * x), over the same with certain hits. To keep both
    finite, x is divided by the number of attempts.
    """
    counts, pass_counts, bounds, mixed = attempts
    chances, factors, divisors, previous = scratch[0], scratch[1], scratch[2], scratch[3]
    for profile, test in enumerate(tests):
        rows, size = mixed[bounds[test] : bounds[test + 1]], min(len(chances), counts[test] + 1)
        unit, fail_count = 1 / max(1, counts[test]), counts[test] - pass_counts[test]
        for row in rows:
            fail_count -= int(row[1])
        _expand_binomial(counts[test], unit, size, divisors)
        for needs_all in range(2):
            _expand_binomial(pass_counts[test] if needs_all else fail_count, unit, size, chances)
            for row in rows:
                slot_count, hit_rate = int(row[1]), row[0] if needs_all else 1 - row[0]
                _expand_binomial(slot_count, hit_rate * unit, min(size, slot_count + 1), factors)
                access.copy_values(chances, 0, previous, 0, size)
                for j in range(1, min(size, slot_count + 1)):
                    for k in range(size - j):
                        chances[np.uint64(k + j)] += factors[j] * previous[k]
            for index, k in enumerate(draws):
                if k < size:
                    chance = min(1.0, chances[k] / divisors[k])
                    rates[profile, index, needs_all] = chance if needs_all else 1 - chance


@compile_kernel
def _label_keys(cells: Any, group_count: int, labels: Any) -> None:
    """Set `labels` to the last group that has a score for each key."""
    for group in range(group_count):
        for i in range(access.load_group(cells, group)):
            if cells.entries.columns[access.WEIGHT, i] > 0:
                labels[cells.entries.keys[i]] = group


@compile_kernel
def _sum_rates(tests: Any, table: Any, scale: float, sums: Any) -> None:
    """`table` has each profile's rates, and the number of those that it has the attempts for.

    The first three rows get a test only in the column of its last rate.
    """
    (profiles, labels, weights), (rates, rate_counts) = tests, table
    for test, profile in enumerate(profiles):
        weight, row, values = (
            weights[test],
            sums[labels[test]],
            rates[profile, : rate_counts[profile]],
        )
        if len(values):
            row[0, len(values) - 1] += 1
            row[1, len(values) - 1] += int(weight * scale)
            row[2, len(values) - 1] += int(weight * weight * scale)
        for i in range(len(values)):
            row[3, i] += int(weight * scale * values[i])
        for i in range(len(values) * (len(row) > 4)):
            row[4, i] += int(weight * weight * scale * values[i])
            square = weight * weight * scale * values[i] * values[i]
            row[5, i] += int(square)
            row[6, i] += int(square * weight * values[i])
            row[7, i] += int(square * weight * weight * values[i] * values[i])
