"""Answers the queries of one round side by side. They are independent, and their sums exact.

`run_parallel_rounds` can replace `run_rounds` in reduce/root.py. It gained nothing on loaded nodes
of 4 cores, and may on nodes with idle ones: see journal/seal-latency.md.
"""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from forkline.pooling.queries import Query, Rounds, merge_answers

T = TypeVar("T")

# On a busy node, a handoff to another thread takes about as long as a shorter query.
MIN_PARALLEL_QUERY_SECONDS = 0.004
_EXECUTOR = ThreadPoolExecutor(8)


def answer_in_parallel(snapshot: Any, queries: Sequence[Query]) -> list[Any]:
    """Return the answer to each query. The caller answers all that no other thread has begun."""
    futures = [_EXECUTOR.submit(snapshot.answer_query, query) for query in queries[1:]]
    own = [snapshot.answer_query(query) for query in queries[:1]]
    return own + [
        snapshot.answer_query(query) if future.cancel() else future.result()
        for query, future in zip(queries[1:], futures, strict=True)
    ]


def run_parallel_rounds(rounds: Rounds[T], snapshot: Any) -> T:
    """Like `run_rounds` on one partition. Uses more threads while its queries are slow."""
    answers, is_slow = None, False
    while True:
        try:
            queries = next(rounds) if answers is None else rounds.send(answers)
        except StopIteration as stop:
            value: T = stop.value
            return value
        started_at = time.thread_time()
        if is_slow:
            sums, own_count = answer_in_parallel(snapshot, queries), 1
        else:
            sums, own_count = list(map(snapshot.answer_query, queries)), len(queries)
        is_slow = time.thread_time() - started_at > own_count * MIN_PARALLEL_QUERY_SECONDS
        answers = [merge_answers(query, [item]) for query, item in zip(queries, sums, strict=True)]
