"""The attempts of one test that lie in several files, or in the rows of several workers.

The method orders and counts repeats within a record, and equal records count once.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from forkline.errors import ConflictError
from forkline.importers.imported_log import AttemptRank, ImportedLog, RepeatsByTest, hash_content
from forkline.importers.tables.columns import FILE_COLUMN


def _remove_copies(logs: Sequence[ImportedLog]) -> list[ImportedLog]:
    """Return one of each set of equal tables. Refuse them if their number changes the estimate."""
    originals: dict[object, ImportedLog] = {}
    copies: dict[str, ImportedLog] = {}
    for log in logs:
        first = originals.setdefault(id(log) if log.has_worker_column else log.worker_id, log)
        if first is not log and Path(first.file_name).resolve() != Path(log.file_name).resolve():
            copies |= dict.fromkeys(log.selected_scores, log)
    for log in originals.values() if copies else ():
        for test_id, repeats in log.selected_scores.items():
            if (copy := copies.get(test_id)) and copy.selected_scores[test_id] != repeats:
                raise ConflictError(
                    f"{originals[copy.worker_id].file_name} and {copy.file_name} have equal rows, "
                    f"and {log.file_name} has another score of test {test_id!r:.100}. If each file "
                    f"is an attempt, pass --repeat-column {FILE_COLUMN}; otherwise omit the copy"
                )
    return list(originals.values())


def _iterate_ranks(logs: Sequence[ImportedLog]) -> Iterator[tuple[int, str, list[AttemptRank]]]:
    for index, log in enumerate(logs):
        for test_id, ranks in log.attempt_ranks.get(log.metric, {}).items():
            yield index, test_id, ranks


def _has_common_numbering(
    logs: Sequence[ImportedLog], ranks_by_test: dict[str, list[AttemptRank]]
) -> bool:
    """Return whether the numbers count a test's attempts across `logs`."""
    if all(ranks[0] == ranks_by_test[test_id][0] for _, test_id, ranks in _iterate_ranks(logs)):
        return False  # Each worker numbers its own attempts.
    holders = {(rank, index) for index, _, ranks in _iterate_ranks(logs) for rank in ranks}
    all_ranks = sorted({rank for rank, _ in holders})
    if len(holders) > len(all_ranks):
        return True
    # A number that only one worker has may name that worker, unless tests start at the first.
    short_ranks = [ranks for ranks in ranks_by_test.values() if len(ranks) < len(all_ranks)]
    return 2 * sum(ranks == all_ranks[: len(ranks)] for ranks in short_ranks) > len(short_ranks)


def _keep_first_attempts(log: ImportedLog, last_ranks: dict[str, AttemptRank]) -> None:
    for metric, ranks_by_test in log.attempt_ranks.items():
        for test_id, ranks in ranks_by_test.items():
            if count := sum(rank <= last_ranks.get(test_id, rank) for rank in ranks):
                del log.scores[metric][test_id][count:]
            else:
                del log.scores[metric][test_id]


def _split_attempts(
    log: ImportedLog, ranks_by_test: dict[str, list[AttemptRank]]
) -> list[ImportedLog]:
    """Return `log` as executions of its worker, each with one attempt of a test."""
    executions: dict[int, dict[str, RepeatsByTest]] = defaultdict(dict)
    for metric, scores in log.scores.items():
        for test_id, repeats in scores.items():
            ranks, index = log.attempt_ranks.get(metric, {}).get(test_id), -1
            for offset, score in enumerate(repeats):
                position = (
                    bisect_left(ranks_by_test.get(test_id, ()), ranks[offset]) if ranks else 0
                )
                index = max(index + 1, position)
                executions[index].setdefault(metric, {})[test_id] = [score]
    return [
        replace(
            log,
            scores=item,
            other_attempt_counts={},
            gaps=[] if index else log.gaps,
            replicate_key=[log.replicate_key, index],
        )
        for index, item in enumerate(executions.values() or [{}])
    ]


def distinguish_equal_attempts(logs: Sequence[ImportedLog]) -> None:
    """Give an observation ID to each further attempt of a worker whose record would be a copy."""
    first_keys: dict[str, object] = {}
    log_counts = Counter(log.worker_id for log in logs)
    for log in (item for item in logs if log_counts[item.worker_id] > 1):
        content_hash = hash_content([log.worker_id, log.lineage, log.selected_scores])
        if first_keys.setdefault(content_hash, log.replicate_key) != log.replicate_key:
            log.observation_id = hash_content([content_hash, log.replicate_key])


def align_attempts(all_logs: Sequence[ImportedLog]) -> list[ImportedLog]:
    """Return `all_logs` with the tables' attempts in records that the method reads correctly."""
    tables = {id(log): log for log in all_logs if log.rows and not log.rows.is_export}
    if len(tables) < 2:
        return list(all_logs)
    logs = _remove_copies(list(tables.values()))
    rank_sets: dict[str, set[AttemptRank]] = defaultdict(set)
    for _, test_id, ranks in _iterate_ranks(logs):
        rank_sets[test_id].update(ranks)
    ranks_by_test = {test_id: sorted(ranks) for test_id, ranks in rank_sets.items()}
    counts = sorted(set(map(len, ranks_by_test.values())))
    if len(counts) > 1 and _has_common_numbering(logs, ranks_by_test):
        last_ranks = {test_id: ranks[counts[0] - 1] for test_id, ranks in ranks_by_test.items()}
        for log in logs:
            _keep_first_attempts(log, last_ranks)
        logs[0].gaps.append(
            f"the tests have {counts[0]} to {counts[-1]} attempts over several files or workers, "
            f"so each keeps its first {counts[0]}"
        )
    totals, lengths = Counter[str](), set[int]()
    for log in logs:
        for test_id, repeats in log.selected_scores.items():
            totals[test_id] += len(repeats)
            lengths.add(len(repeats))
    # No attempt is missing, but records with unequal repeats would say so.
    if len(set(totals.values())) == 1 and len(lengths) > 1:
        logs = [part for log in logs for part in _split_attempts(log, ranks_by_test)]
    distinguish_equal_attempts(logs)
    return [log for log in all_logs if id(log) not in tables] + logs
