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
    mark_changes,
    sort_rows,
)
from forkline.importers.tables.repeat_order import has_one_counter, parse_retries, rank_repeats
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.table_rows import WorkerKey, join_columns

_MAX_RETRY_COUNTER = 10_000  # a larger number is a time, and would give each row its own record
# A column with more numbers for each attempt of the most repeated test numbers rows, not repeats.
_MAX_NUMBERS_PER_ATTEMPT = 4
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
        ranks = rank_repeats(all_rows)
        self.ranks = self.repeat_names.rank_values(ranks.get)  # by the code of a repeat
        self.has_retries = any(rows.columns.retry is not None for rows in all_rows)
        self.has_lists = self.has_retries or any(ranks)
        if self.has_lists:
            order = self.repeat_names.rank_values(lambda name: (ranks[name], name))
            lists, _ = group_rows(self.workers, self.tests)
            self.select(sort_rows(lists, gather(order, self.repeats), self.retries))
        self.skipped_counts: Array | None = None  # the repeats without a row before each attempt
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


class _Trials:
    """The trial of each attempt, over all workers."""

    def __init__(self, attempts: TableAttempts) -> None:
        self._attempts, tests, repeats = attempts, attempts.tests, attempts.repeats
        # A retry often runs on another worker, and must keep its trial. But if two workers have
        # one test, repeat and retry, each numbers its own trials.
        has_own_trials = not attempts.has_retries or (
            count_keys(tests, repeats, attempts.retries) < len(tests)
        )
        self._scopes = Column.from_keys(
            "/".join(filter(None, (*key.lineage, key.worker_id))) if has_own_trials else ""
            for key, _ in attempts.worker_keys
        )
        scopes = gather(self._scopes.codes, attempts.workers)
        self._trials, self._first_attempts = group_rows(scopes, tests, repeats)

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
        if not all(number % 1 == 0 and number <= _MAX_RETRY_COUNTER for number in numbers):
            # The retry is the number of earlier executions of the trial.
            order, numbers = sort_rows(self._trials, retries), np.arange(len(retries))
            keys, retries = (self._trials[order], retries[order]), np.empty_like(numbers)
            tie_starts, trial_starts = (
                np.maximum.accumulate(numbers * mark_changes(*x)) for x in (keys, keys[:1])
            )
            retries[order] = tie_starts - trial_starts
        attempts.records, firsts = group_rows(attempts.workers, attempts.repeats, retries)
        workers, attempts.executions = attempts.workers[firsts], []
        for worker, scope, repeat, retry in zip(
            workers.tolist(),
            self._scopes.list_cells(workers),
            attempts.repeat_names.list_cells(attempts.rows[firsts]),
            numbers[retries[firsts]],
            strict=True,
        ):
            trial = "/".join(filter(None, (scope, repeat))) or _SINGLE_TRIAL
            attempts.executions.append((worker, Execution(shorten_name(trial), int(retry))))

    def remove_retries(self) -> None:
        """Keep the lowest retry of each trial, as the method would if it were declared."""
        retries = self._attempts.retries
        lowest = retries[self._first_attempts]
        np.minimum.at(lowest, self._trials, retries)
        self._attempts.select(retries == lowest[self._trials])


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


def _count_skipped_repeats(attempts: TableAttempts) -> Array | None:
    """Return how many numbers of the repeat column have no row just before each attempt.

    Those after a test's last row stay a short list, because further attempts may be retries.
    """
    ranks = np.unique(attempts.ranks[attempts.repeats], return_inverse=True)[1]
    # Either each worker numbers its own attempts, or the numbers of a test run across workers.
    has_own_numbers = count_keys(attempts.tests, ranks) < len(ranks)
    keys = (attempts.workers, attempts.tests) if has_own_numbers else (attempts.tests,)
    lists, number_count = group_rows(*keys)[0], int(ranks.max()) + 1
    if number_count > min(_MAX_NUMBERS_PER_ATTEMPT * np.bincount(lists).max(), len(ranks) / 2):
        return None
    if np.array_equal(np.unique(attempts.count_by_test()), [1, number_count]):
        return None  # The numbers may name sandboxes that have shared and private tests.
    order, counts = sort_rows(lists, ranks), np.empty(len(ranks), np.int64)
    previous_ranks = np.where(mark_changes(lists[order]), -1, np.roll(ranks[order], 1))
    counts[order] = np.maximum(0, ranks[order] - previous_ranks - 1)
    return counts if counts.any() else None


def arrange_attempts(tables: Sequence[RowScores]) -> TableAttempts:
    """Return the attempts of `tables`, with declared executions or with ordered repeats."""
    has_planned_repeats = tables[0].rows.options.has_planned_repeats
    if not (attempts := TableAttempts(tables)).has_lists:
        return attempts
    if (trials := _Trials(attempts)).are_planned(has_planned_repeats):
        trials.declare_executions()
        return attempts
    trials.remove_retries()
    if has_planned_repeats:
        return attempts
    if np.ptp(attempts.count_by_test()):
        if count_keys(attempts.tests, attempts.ranks[attempts.repeats]) == len(attempts.tests):
            # The ranks order all attempts of each test. A file for each round of attempts must give
            # the result of one file.
            _Trials(attempts := TableAttempts(tables, joins_files=True)).remove_retries()
            _keep_first_attempts(attempts)
        elif np.ptp(attempts.find_lists()[1]):
            _check_order(attempts)
    if has_one_counter([table.rows for table in tables]) and not attempts.gaps:
        attempts.skipped_counts = _count_skipped_repeats(attempts)
    return attempts
