"""The attempts of each worker and test, and the trials and retries that the tables prove.

Repeat columns prove planned trials only if every test has the same ones. Otherwise a score may
have decided whether a test ran again, so its attempts become a list of repeats, in order, of which
the method counts the first.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from forkline.errors import InvalidRecordError
from forkline.importers.model.imported_log import Execution, shorten_name
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    count_keys,
    gather,
    group_rows,
    hash_groups,
    index_within_runs,
    mark_changes,
    sort_rows,
)
from forkline.importers.tables.repeat_order import (
    are_counters,
    has_one_counter,
    parse_retries,
    rank_repeats,
)
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.skipped_repeats import count_skipped_repeats
from forkline.importers.tables.table_rows import WorkerKey, join_columns, locate_row

# Several workers may have the first execution of one test and repeat. For up to the first share of
# the tests, those are speculative copies. Above the second, they are the workers' planned trials.
_MAX_SPECULATIVE_SHARE, _MIN_REPLICATED_SHARE = 0.25, 0.5
_SINGLE_TRIAL = "0"  # of a table that has retries and no repeats


class TableWorker(NamedTuple):
    key: WorkerKey
    table: RowScores  # the first that has its rows


class TableAttempts:
    """The executions of tests. One has a row for each metric, or one for all.

    `rows`, `workers`, `tests`, `repeats` and `retries` have an element for each attempt. The
    attempts of one worker and test are adjacent, and form a list in an order that does not depend
    on that of the rows. Unless `joins_files`, each file without a worker column is one worker.
    """

    def __init__(self, tables: Sequence[RowScores], joins_files: bool = False) -> None:
        all_rows = [table.rows for table in tables]
        self.tables, self.gaps = tables, list[str]()
        self.test_ids = join_columns(all_rows, lambda rows: rows.test_ids)
        self.repeat_names = join_columns(all_rows, lambda rows: rows.repeat_names)
        self.worker_keys: list[TableWorker] = []
        self.workers = self._number_workers(joins_files)
        retry_cells = join_columns(all_rows, lambda rows: rows.read_texts(rows.columns.retry))
        numbers = np.array(list(map(parse_retries(all_rows).get, retry_cells.values)), object)
        self.retry_numbers, retry_ranks = np.unique(numbers, return_inverse=True)
        self.retries = gather(retry_ranks.astype(retry_cells.codes.dtype), retry_cells.codes)
        self.tests, self.repeats = self.test_ids.codes, self.repeat_names.codes
        # The first row of each attempt, and that of each row's attempt.
        self.rows: Array = np.arange(len(self.tests), dtype=np.int32)
        self.first_rows: Array = self.rows
        if any(rows.columns.metric is not None for rows in all_rows):
            is_whole = join_columns(all_rows, lambda rows: rows.metrics).codes == 0
            keys = self.workers, self.tests, self.repeats, retry_cells.codes, self.rows * is_whole
            attempts, rows = group_rows(*keys)
            self.first_rows = gather(rows, attempts)
            self.select(rows)
        self.repeat_ranks = ranks = rank_repeats(all_rows)  # by name
        self.ranks = self.repeat_names.rank_values(ranks.get)  # by the code of a repeat
        self.has_retries = any(rows.columns.retry is not None for rows in all_rows)
        self.has_lists = self.has_retries or any(ranks)
        if self.has_lists:
            order = self.repeat_names.rank_values(lambda name: (ranks[name], name))
            lists, _ = group_rows(self.workers, self.tests)
            self.select(sort_rows(lists, gather(order, self.repeats), self.retries))
        self.skipped_counts: Array | None = None  # the repeats without a row before each attempt
        self.lost_execution_count = 0  # the attempts in lists whose first execution has no row
        # The record of each attempt, and the worker and the execution of each record.
        self.records: Array | None = None
        self.executions = list(enumerate([Execution(None)] * len(self.worker_keys)))

    def _number_workers(self, joins_files: bool) -> Array:
        indexes: dict[tuple[WorkerKey, RowScores | None], int] = {}
        parts = []
        for table in self.tables:
            numbers = [0]
            for key in table.rows.workers.iterate_values():
                scope = None if joins_files or key.worker_id else table
                numbers.append(indexes.setdefault((key, scope), len(indexes)))
                if len(indexes) > len(self.worker_keys):
                    self.worker_keys.append(TableWorker(key, table))
            dtype = np.min_scalar_type(len(indexes))
            parts.append(gather(np.array(numbers, dtype), table.rows.workers.codes))
        return np.concatenate(parts)

    def select(self, indexes: Array) -> None:
        """Keep the attempts that a mask or an array of indexes selects."""
        arrays = self.rows, self.workers, self.tests, self.repeats, self.retries
        self.rows, self.workers, self.tests, self.repeats, self.retries = (
            array[indexes] if indexes.dtype == bool else gather(array, indexes) for array in arrays
        )

    def find_lists(self) -> tuple[Array, Array]:
        """Return the first attempt and the length of each list."""
        starts = np.flatnonzero(mark_changes(self.workers, self.tests))
        return starts, np.diff(starts, append=len(self.tests)).astype(np.int32)

    def count_by_test(self) -> Array:
        """Return the number of attempts of each test, at its code minus 1."""
        return np.bincount(self.tests)[1:]


def _compute_tied_share(attempts: TableAttempts) -> float:
    """Return the share of the tests and repeats of which several workers have the same retry."""
    groups, firsts = group_rows(attempts.tests, attempts.repeats, attempts.retries)
    if not len(tied := firsts[np.bincount(groups) > 1]):
        return 0
    tied_count = count_keys(attempts.tests[tied], attempts.repeats[tied])
    return tied_count / count_keys(attempts.tests, attempts.repeats)


class _Trials:
    """The trial of each attempt, over all workers."""

    def __init__(self, attempts: TableAttempts) -> None:
        self._attempts, tests, repeats = attempts, attempts.tests, attempts.repeats
        # A retry or a speculative copy often runs on another worker, and must keep its trial. But
        # if many tests have one repeat and retry on two workers, each numbers its own trials.
        has_own_trials = (
            not attempts.has_retries or _compute_tied_share(attempts) > _MAX_SPECULATIVE_SHARE
        )
        self._scopes = Column.from_keys(
            "/".join(filter(None, (*key.lineage, key.worker_id))) if has_own_trials else ""
            for key, _ in attempts.worker_keys
        )
        # The code in `_scopes` of the worker whose trial each attempt belongs to.
        self._owners = gather(self._scopes.codes, attempts.workers)
        self._trials, self._first_attempts = group_rows(self._owners, tests, repeats)
        if has_own_trials and attempts.has_retries:
            self._owners = gather(self._find_trial_owners(), self._trials)
            self._trials, self._first_attempts = group_rows(self._owners, tests, repeats)

    def _find_lowest_retries(self) -> Array:
        lowest = self._attempts.retries[self._first_attempts]
        np.minimum.at(lowest, self._trials, self._attempts.retries)
        return lowest

    def _find_trial_owners(self) -> Array:
        """Return the scope of each trial: its own, or that of the trial which it retries.

        A worker's first row of a test and repeat may be later than another worker's. It is then a
        retry of that worker's trial, unless most tests have more first executions than this one.
        In that case it retries the worker's own trial, whose first execution has no row.
        """
        attempts, firsts = self._attempts, self._first_attempts
        owners, retries = self._owners[firsts], self._find_lowest_retries()
        cells, _ = group_rows(attempts.tests[firsts], attempts.repeats[firsts])
        order = sort_rows(cells, retries, self._scopes.rank_values()[owners])
        starts = np.flatnonzero(mark_changes(cells[order]))
        lengths = np.diff(starts, append=len(order))
        earliest = order[starts].repeat(lengths)
        is_retry = retries[order] > retries[earliest]
        if are_counters(attempts.retry_numbers):  # Times do not show a lost execution.
            counts = np.sort(np.add.reduceat(~is_retry, starts, dtype=np.int64))
            # The share of the tests and repeats that have a first execution at this index.
            shares = 1 - counts.searchsorted(index_within_runs(lengths), "right") / len(counts)
            is_retry &= shares <= _MIN_REPLICATED_SHARE
            if len(ambiguous := order[is_retry & (shares > _MAX_SPECULATIVE_SHARE)]):
                raise _build_order_error(
                    attempts,
                    firsts[ambiguous[0]],
                    "has a retry on a worker without its first execution, and many tests have "
                    "first executions on several workers. So it may retry another worker's "
                    "attempt or a lost one. Delete the speculative copies, number the attempts in "
                    "a column `trial`, or add a row without a score for each lost execution",
                )
        owners[order[is_retry]] = owners[earliest[is_retry]]
        return owners

    def are_planned(self, has_planned_repeats: bool) -> bool:
        """Return whether each attempt is one score of a trial that no score has caused."""
        attempts = self._attempts
        columns = [column for table in attempts.tables for column in table.columns]
        if any(gather(x.cells.counts != 1, x.codes).any() for x in columns):
            return False
        tests, repeats = (x[self._first_attempts] for x in (attempts.tests, attempts.repeats))
        name_count, test_count = (
            len(x.values) - 1 for x in (attempts.repeat_names, attempts.test_ids)
        )
        if has_planned_repeats:
            return bool(np.bincount(tests[group_rows(tests, repeats)[1]]).max() == name_count)
        patterns = hash_groups(tests, repeats, test_count + 1)[1:]
        # The attempts of a single test may have stopped at its first pass.
        return bool((patterns == patterns[0]).all()) and (test_count > 1 or name_count == 1)

    def declare_executions(self) -> None:
        """Give each trial and retry of a worker its record."""
        attempts = self._attempts
        retries, numbers = attempts.retries, attempts.retry_numbers
        if not are_counters(numbers):
            # A time would give each row its own record, so count the trial's earlier executions.
            order, numbers = sort_rows(self._trials, retries), np.arange(len(retries))
            keys, retries = (self._trials[order], retries[order]), np.empty_like(numbers)
            tie_starts, trial_starts = (
                np.maximum.accumulate(numbers * mark_changes(*x)) for x in (keys, keys[:1])
            )
            retries[order] = tie_starts - trial_starts
        record_keys = attempts.workers, attempts.repeats, retries, self._owners
        attempts.records, firsts = group_rows(*record_keys)
        workers, attempts.executions = attempts.workers[firsts], []
        for worker, scope, repeat, retry in zip(
            workers.tolist(),
            Column(self._owners, self._scopes.values).list_cells(firsts),
            attempts.repeat_names.list_cells(attempts.rows[firsts]),
            numbers[retries[firsts]],
            strict=True,
        ):
            trial = "/".join(filter(None, (scope, repeat))) or _SINGLE_TRIAL
            attempts.executions.append((worker, Execution(shorten_name(trial), int(retry))))

    def remove_retries(self) -> None:
        """Keep the lowest retry of each trial, as the method would if it were declared."""
        self._attempts.select(self._attempts.retries == self._find_lowest_retries()[self._trials])


def _build_order_error(attempts: TableAttempts, index: int, predicate: str) -> InvalidRecordError:
    """Return the refusal of the test of the attempt at `index`."""
    rows, row = locate_row([table.rows for table in attempts.tables], int(attempts.rows[index]))
    return InvalidRecordError(
        f"{rows.table.file_name}: {rows.table.get_position(row)}: test "
        f"{rows.test_ids[row]!r:.100} {predicate}"
    )


def _check_retry_times(attempts: TableAttempts) -> None:
    """Refuse an execution without a time, if another of its test and repeat has one."""
    if are_counters(attempts.retry_numbers):
        return
    all_rows = [table.rows for table in attempts.tables]
    texts = join_columns(all_rows, lambda rows: rows.read_texts(rows.columns.retry))
    if (has_time := texts.codes[attempts.rows] > 0).all():
        return
    cells, _ = group_rows(attempts.tests, attempts.repeats)
    if len(untimed := np.flatnonzero(~has_time & np.isin(cells, cells[has_time]))):
        raise _build_order_error(
            attempts,
            untimed[0],
            "has several executions, and this one has no time in the retry column, so the first "
            "is unknown; fill in the time, or number the retries from 0",
        )


def _check_repeat_times(attempts: TableAttempts) -> None:
    """Refuse an attempt without a time, if that time decides which attempts of a test count."""
    ranks, counts = attempts.repeat_ranks, attempts.count_by_test()
    length = max(map(len, ranks.values()))
    repeats = Column(attempts.repeats, attempts.repeat_names.values)
    if not (is_untimed := repeats.match_rows(lambda x: len(ranks.get(x, ())) < length)).any():
        return
    order = sort_rows(attempts.tests, attempts.ranks[attempts.repeats])
    tests = attempts.tests[order]
    is_candidate = is_untimed[order] & (counts[tests - 1] > counts.min())
    for index in np.flatnonzero(is_candidate[:-1] & (tests[:-1] == tests[1:])).tolist():
        rank, next_rank = (ranks[repeats[item]] for item in order[index : index + 2])
        if len(rank) < len(next_rank) and next_rank[: len(rank)] == rank:
            raise _build_order_error(
                attempts,
                order[index],
                "has more attempts than other tests, so only its first ones count, but this one "
                "has no time in its repeat column; fill in the time, or pass --repeats planned if "
                "no score chose these numbers",
            )


def _mark_lost_executions(
    attempts: TableAttempts, lowest_retry: int, has_planned_repeats: bool
) -> None:
    """Count the remaining retries. `lowest_retry` is an index in `retry_numbers`."""
    if not (attempts.has_retries and are_counters(attempts.retry_numbers)):
        return
    attempts.lost_execution_count = int(np.count_nonzero(attempts.retries > lowest_retry))
    # Another submission may have the first executions of all of these rows.
    execution = Execution(None, int(attempts.retry_numbers[lowest_retry]))
    attempts.executions = [(worker, execution) for worker, _ in attempts.executions]
    if has_planned_repeats or not attempts.lost_execution_count:
        return
    weights = None if attempts.skipped_counts is None else attempts.skipped_counts + 1
    if np.ptp(np.bincount(attempts.tests, weights)[1:]):
        # The order and the lengths of the lists decide which scores count. So a list stays in one
        # record, which has its highest retry.
        starts, lengths = attempts.find_lists()
        attempts.retries = np.maximum.reduceat(attempts.retries, starts).repeat(lengths)
        if attempts.retries.min() > lowest_retry:  # A gate would take those for first executions.
            attempts.gaps.append(
                "the tests have unequal numbers of attempts, and each has a retry without its "
                "first execution; add the lost rows, or pass --repeats planned if no score chose "
                "these numbers"
            )


def _check_order(attempts: TableAttempts) -> None:
    """Refuse a list of repeats without an order. The tests have unequal numbers of attempts."""
    ranks = attempts.ranks[attempts.repeats]
    if len(ties := np.flatnonzero(~mark_changes(attempts.workers, attempts.tests, ranks))):
        test_id = attempts.test_ids[attempts.rows[ties[attempts.workers[ties].argmin()]]]
        raise InvalidRecordError(
            f"{attempts.tables[0].rows.table.file_name}: the tests have unequal numbers of "
            "attempts, so only their first ones count, but no column orders those of test "
            f"{test_id!r:.100}. Pass --repeat-column with the column of their number or ISO 8601 "
            "start time, add rows without a score for the lost attempts, or pass --repeats planned "
            "if no score chose these numbers"
        )


def _keep_first_attempts(attempts: TableAttempts) -> None:
    """Apply the method's rule for lists to attempts that are numbered across workers."""
    counts, ranks = attempts.count_by_test(), attempts.ranks[attempts.repeats]
    if len(attempts.find_lists()[0]) == len(counts):
        return  # Each test has one list.
    last_attempts = sort_rows(attempts.tests, ranks)[counts.cumsum() - counts + counts.min() - 1]
    attempts.select(ranks <= ranks[last_attempts][attempts.tests - 1])
    attempts.gaps.append(
        f"the tests have {counts.min()} to {counts.max()} attempts over several workers, so each "
        f"keeps its first {counts.min()}; pass --retry-column if the others are retries, or "
        "--repeats planned if no score chose these numbers"
    )


def arrange_attempts(tables: Sequence[RowScores]) -> TableAttempts:
    """Return the attempts of `tables`, with declared executions or with ordered repeats."""
    has_planned_repeats = tables[0].rows.options.has_planned_repeats
    if not (attempts := TableAttempts(tables)).has_lists:
        return attempts
    _check_retry_times(attempts)
    if (trials := _Trials(attempts)).are_planned(has_planned_repeats):
        trials.declare_executions()
        return attempts
    trials.remove_retries()
    lowest_retry = int(attempts.retries.min())
    if not has_planned_repeats:
        attempts = _order_repeats(attempts)
    _mark_lost_executions(attempts, lowest_retry, has_planned_repeats)
    return attempts


def _order_repeats(attempts: TableAttempts) -> TableAttempts:
    """Return `attempts` as lists of which the method may count the first scores."""
    tables = attempts.tables
    if np.ptp(attempts.count_by_test()):
        _check_repeat_times(attempts)
        if count_keys(attempts.tests, attempts.ranks[attempts.repeats]) == len(attempts.tests):
            # The ranks order all attempts of each test. A file for each round of attempts must give
            # the result of one file.
            _Trials(attempts := TableAttempts(tables, joins_files=True)).remove_retries()
            _keep_first_attempts(attempts)
        elif np.ptp(attempts.find_lists()[1]):
            _check_order(attempts)
    if has_one_counter([table.rows for table in tables]) and not attempts.gaps:
        file_ends = np.cumsum([len(table.rows.table) for table in tables])
        attempts.skipped_counts = count_skipped_repeats(
            attempts.tests,
            attempts.ranks[attempts.repeats],
            attempts.workers,
            file_ends.searchsorted(attempts.rows, "right"),
        )
    return attempts
