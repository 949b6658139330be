"""The attempts of each worker and test, and the trials and retries that the tables prove.

Repeat columns prove planned trials only if every test has the same ones. Otherwise a score may
have decided whether a test ran again, so its attempts become a list of repeats, in order, of which
the method counts the first.
"""

import functools
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from forkline.errors import InvalidRecordError
from forkline.importers.imported_log import Execution, shorten_name
from forkline.importers.tables.repeat_order import Rank, parse_retries, rank_repeats
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.table_rows import TableRows, WorkerKey

_MAX_RETRY_COUNTER = 10_000  # a larger number is a time, and would give each row its own record
_SINGLE_TRIAL = "0"  # of a table that has retries and no repeats


@dataclass(slots=True)
class TableAttempt:
    """One execution of a test. It has a row for each metric, or one for all."""

    repeat: str  # one of `TableRows.repeat_names`
    retry: float
    scores: dict[str, list[float | None]]  # by metric; a cell may be a list, or skipped


@dataclass(eq=False)
class TableWorker:
    """The attempts that become one `ImportedLog`."""

    key: WorkerKey
    tables: dict[RowScores, None] = field(default_factory=dict)  # an ordered set
    attempts: dict[str, list[TableAttempt]] = field(default_factory=lambda: defaultdict(list))
    executions: dict[str, list[Execution]] = field(default_factory=dict)
    gaps: list[str] = field(default_factory=list)


def group_attempts(tables: Sequence[RowScores], joins_files: bool) -> list[TableWorker]:
    """Return the workers. Unless `joins_files`, each file without a worker column is one."""
    retries = parse_retries([table.rows for table in tables])
    workers: dict[Hashable, TableWorker] = {}
    attempts: dict[Hashable, TableAttempt] = {}
    for table in tables:
        rows, own_workers = table.rows, {}
        for key in dict.fromkeys(rows.workers):
            scope = None if joins_files or key.worker_id else table
            own_workers[key] = workers.setdefault((key, scope), TableWorker(key))
            own_workers[key].tables[table] = None
        retry_cells = rows.read_texts(rows.columns.retry)
        for test_id, key, repeat, retry, scores in zip(
            rows.test_ids, rows.workers, rows.repeat_names, retry_cells, table.scores, strict=True
        ):
            worker, attempt = own_workers[key], TableAttempt(repeat, retries[retry], scores)
            if rows.columns.metric is not None:
                first = attempts.setdefault((worker, test_id, repeat, retry), attempt)
                if first is not attempt:
                    first.scores = first.scores | scores
                    continue
            worker.attempts[test_id].append(attempt)
    return list(workers.values())


def _iterate_lists(workers: Sequence[TableWorker]) -> Iterator[tuple[str, list[TableAttempt]]]:
    for worker in workers:
        yield from worker.attempts.items()


def _has_own_trials(workers: Sequence[TableWorker]) -> bool:
    """Return whether two workers have one test, repeat and retry, so that each numbers its own."""
    keys = [
        (test_id, attempt.repeat, attempt.retry)
        for test_id, attempts in _iterate_lists(workers)
        for attempt in attempts
    ]
    return len(set(keys)) < len(keys)


class _TrialTable:
    """The executions of each test and trial, over all workers."""

    def __init__(self, workers: Sequence[TableWorker], has_retries: bool) -> None:
        self._workers, self._has_retries = workers, has_retries
        # A retry often runs on another worker, and must keep its trial.
        self._is_worker_in_trial = not has_retries or _has_own_trials(workers)
        self._retries: dict[str, dict[tuple[str, str], list[float]]] = defaultdict(dict)
        for worker in workers:
            scope = self._get_scope(worker)
            for test_id, attempts in worker.attempts.items():
                trials = self._retries[test_id]
                for attempt in attempts:
                    trials.setdefault((scope, attempt.repeat), []).append(attempt.retry)

    def _get_scope(self, worker: TableWorker) -> str:
        names = filter(None, (*worker.key.lineage, worker.key.worker_id))
        return "/".join(names) if self._is_worker_in_trial else ""

    def are_trials_planned(self, has_planned_repeats: bool) -> bool:
        """Return whether each attempt is one score of a trial that no score has caused."""
        patterns = {tuple(sorted(name for _, name in trials)) for trials in self._retries.values()}
        names = {name for pattern in patterns for name in pattern}
        if not (any(names) or self._has_retries):
            return False
        for _, attempts in _iterate_lists(self._workers):
            if any(len(cell) != 1 for item in attempts for cell in item.scores.values()):
                return False
        if has_planned_repeats:
            return any(names == set(pattern) for pattern in patterns)
        # The attempts of a single test may have stopped at its first pass.
        return len(patterns) == 1 and (len(self._retries) > 1 or len(names) == 1)

    def declare_executions(self) -> None:
        """Set the `executions` of each worker."""
        lists = _iterate_lists(self._workers)
        retries = {attempt.retry for _, attempts in lists for attempt in attempts}
        is_counter = all(retry % 1 == 0 and retry <= _MAX_RETRY_COUNTER for retry in retries)

        @functools.cache
        def build_execution(scope: str, repeat: str, retry: float) -> Execution:
            trial = "/".join(filter(None, (scope, repeat))) or _SINGLE_TRIAL
            return Execution(shorten_name(trial), int(retry))

        for worker in self._workers:
            scope = self._get_scope(worker)
            for test_id, attempts in worker.attempts.items():
                executions = worker.executions[test_id] = []
                for attempt in attempts:
                    retry = attempt.retry
                    if not is_counter:
                        retry = sorted(self._retries[test_id][scope, attempt.repeat]).index(retry)
                    executions.append(build_execution(scope, attempt.repeat, retry))

    def remove_retries(self) -> None:
        """Keep the lowest retry of each trial, as the method would if it were declared."""
        for worker in self._workers:
            scope = self._get_scope(worker)
            for test_id, attempts in worker.attempts.items():
                trials = self._retries[test_id]
                attempts[:] = [
                    item for item in attempts if item.retry == min(trials[scope, item.repeat])
                ]


def _check_order(workers: Sequence[TableWorker], ranks: dict[str, Rank], rows: TableRows) -> None:
    """Refuse a list of repeats without an order. The tests have unequal numbers of attempts."""
    for test_id, attempts in _iterate_lists(workers):
        if len({ranks[attempt.repeat] for attempt in attempts}) < len(attempts):
            raise InvalidRecordError(
                f"{rows.table.file_name}: the tests have unequal numbers of attempts, so only "
                f"their first ones count, but no column orders those of test {test_id!r:.100}. "
                "Pass --repeat-column with the column of their number or ISO 8601 start time, add "
                "rows without a score for the lost attempts, or pass --repeats planned if no "
                "score chose these numbers"
            )


def _list_ranks(workers: Sequence[TableWorker], ranks: dict[str, Rank]) -> dict[str, list[Rank]]:
    ranks_by_test: dict[str, list[Rank]] = defaultdict(list)
    for test_id, attempts in _iterate_lists(workers):
        ranks_by_test[test_id] += [ranks[attempt.repeat] for attempt in attempts]
    return ranks_by_test


def _keep_first_attempts(workers: Sequence[TableWorker], ranks: dict[str, Rank]) -> None:
    """Apply the method's rule for lists to attempts that are numbered across workers."""
    ranks_by_test = _list_ranks(workers, ranks)
    if sum(bool(attempts) for _, attempts in _iterate_lists(workers)) == len(ranks_by_test):
        return  # Each test has one list.
    counts = sorted(set(map(len, ranks_by_test.values())))
    last_ranks = {test_id: sorted(item)[counts[0] - 1] for test_id, item in ranks_by_test.items()}
    for test_id, attempts in _iterate_lists(workers):
        attempts[:] = [item for item in attempts if ranks[item.repeat] <= last_ranks[test_id]]
    workers[0].gaps.append(
        f"the tests have {counts[0]} to {counts[-1]} attempts over several workers, so each keeps "
        f"its first {counts[0]}; pass --retry-column if the others are retries, or --repeats "
        "planned if no score chose these numbers"
    )


def _is_common_order(ranks_of_tests: Iterable[list[Rank]]) -> bool:
    """Return whether the ranks order all attempts of each test, and some test has several."""
    repeated = [ranks for ranks in ranks_of_tests if len(ranks) > 1]
    return bool(repeated) and all(len(set(ranks)) == len(ranks) for ranks in repeated)


def sort_attempts(workers: Sequence[TableWorker], ranks: dict[str, Rank]) -> None:
    """Sort each list of attempts, so that no record depends on the order of the rows."""
    for _, attempts in _iterate_lists(workers):
        if len(attempts) > 1:
            attempts.sort(key=lambda item: (ranks[item.repeat], item.repeat, item.retry))


def arrange_attempts(tables: Sequence[RowScores]) -> list[TableWorker]:
    """Return the workers of `tables`, with declared executions or with ordered repeats."""
    all_rows = [table.rows for table in tables]
    has_planned_repeats = all_rows[0].options.has_planned_repeats
    has_retries = any(rows.columns.retry is not None for rows in all_rows)
    workers, ranks = group_attempts(tables, joins_files=False), rank_repeats(all_rows)
    if not (has_retries or any(ranks)):
        return workers
    sort_attempts(workers, ranks)
    trials = _TrialTable(workers, has_retries)
    if trials.are_trials_planned(has_planned_repeats):
        trials.declare_executions()
        return workers
    trials.remove_retries()
    ranks_by_test = _list_ranks(workers, ranks)
    if has_planned_repeats or len(set(map(len, ranks_by_test.values()))) == 1:
        return workers
    if _is_common_order(ranks_by_test.values()):
        # A file for each round of attempts must give the result of one file.
        workers = group_attempts(tables, joins_files=True)
        sort_attempts(workers, ranks)
        _TrialTable(workers, has_retries).remove_retries()
        _keep_first_attempts(workers, ranks)
    elif len({len(attempts) for _, attempts in _iterate_lists(workers) if attempts}) > 1:
        _check_order(workers, ranks, all_rows[0])
    return workers
