"""Measures the CPU time and the rounds of the reduce for runs of 40,000 workers.

    python experiments/reduce_shapes.py CACHE_DIRECTORY [SHAPE...]

Each reduce but the first follows NEW_RECORD_COUNT further records. journal/kept-sums.md explains.
"""

import sys
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from forkline.documents import build_pooling_options
from forkline.pooling import methods
from forkline.pooling.index.pair_snapshot import PairSnapshot
from forkline.pooling.pool import LocalReduction, QuerySource, encode_records
from forkline.pooling.queries import Rounds, merge_answers
from forkline.reduce.reduce_warmup import load_kernels

WORKER_COUNT, NEW_RECORD_COUNT = 40_000, 300


def generate_sharded(
    seed: int, suite_size: int, is_plain: bool = False
) -> Iterator[dict[str, Any]]:
    """Each worker has 180 common tests, and 20 from a suite or, with `suite_size` 0, of its own.

    Unless `is_plain`, there are three metrics, a tag, 2% nulls, seven prompts, uneven forks and 5%
    re-executed workers.
    """
    layout, rng = np.random.default_rng(0), np.random.default_rng(seed + 1)
    for worker in range(WORKER_COUNT):
        own = layout.choice(suite_size, 20, False) if suite_size else 20 * worker + np.arange(20)
        tests = np.r_[np.arange(180), 180 + own]
        names, forks = [f"test-{test}" for test in tests.tolist()], layout.random(5)
        record = {"worker_id": str(worker), "lineage": ["root", str(worker % 16)]}
        if is_plain:
            yield record | {
                "scores": dict(zip(names, (rng.random(200) < 0.6).tolist(), strict=True))
            }
            continue
        lineage = ["root", *map(str, (forks**1.3 * (16, 5, 5, 5, 4)).astype(int).tolist())]
        tags = {
            name: {"repo": str(n)} for name, n in zip(names, (tests % 32).tolist(), strict=True)
        }
        for _ in range(1 + (layout.random() < 0.05)):
            passes = (rng.random(200) < (tests % 97 + 1) / 98).tolist()
            rows = zip(passes, *rng.lognormal(size=(2, 200)).round(3).tolist(), strict=True)
            scores = [dict(zip(("score", "cost", "seconds"), row, strict=True)) for row in rows]
            nulls = dict.fromkeys(names[index] for index in np.flatnonzero(rng.random(200) < 0.02))
            yield record | {
                "lineage": lineage,
                "scores": dict(zip(names, scores, strict=True)) | nulls,
                "tags": tags,
                "evidence": {"prompt": [str(worker % 7)]},
            }


def generate_single_task(seed: int, is_declared: bool) -> Iterator[dict[str, Any]]:
    """5,000 tests have eight workers each, with five metrics, three tags and 4% nulls."""
    rng = np.random.default_rng(seed + 1)
    for worker in np.flatnonzero(rng.random(WORKER_COUNT) > 0.004).tolist():
        test, trial = divmod(worker, 8)
        tags = {"repo": str(int(test**0.5)), "language": str(test % 6), "level": str(test % 7 % 3)}
        for retry in range(1 + (rng.random() < 0.01)):
            scores = dict(zip("abcd", rng.lognormal(size=4).round(3).tolist(), strict=True))
            scores["score"] = rng.random() < (test % 97 + 1) / 98
            yield {
                "worker_id": str(worker),
                "lineage": ["root", str(test)],
                "scores": {str(test): None if rng.random() < 0.04 else scores},
                "tags": {str(test): tags},
            } | ({"trial": str(trial), "retry": retry} if is_declared else {})


SHAPES = {
    "plain": partial(generate_sharded, suite_size=0, is_plain=True),
    "realistic": partial(generate_sharded, suite_size=20_000),
    "realistic-private": partial(generate_sharded, suite_size=0),
    "single-task": partial(generate_single_task, is_declared=False),
    "single-task-declared": partial(generate_single_task, is_declared=True),
}


def measure_rounds(label: str, rounds: Rounds[Any], snapshot: QuerySource) -> None:
    """Print the CPU time and the rounds of `rounds`, and the slowest kinds of query."""
    nanoseconds, round_count, start = Counter[str](), 0, time.process_time()
    answers: Any = None
    while True:
        try:
            queries, answers, round_count = rounds.send(answers), [], round_count + 1
        except StopIteration:
            break
        for query in queries:
            query_start = time.process_time_ns()
            answers.append(merge_answers(query, [snapshot.answer_query(query)]))
            name = type(getattr(query, "query", query)).__name__.removesuffix("Query")
            nanoseconds[name] += time.process_time_ns() - query_start
    slowest = ", ".join(f"{name} {value / 1e9:.2f}" for name, value in nanoseconds.most_common(6))
    print(f"{label}: {time.process_time() - start:.2f} s, {round_count} rounds ({slowest})")


def main() -> None:
    load_kernels()
    for shape in sys.argv[2:] or SHAPES:
        options, sides = build_pooling_options(cluster_by="repo" if "real" in shape else None), []
        for seed in range(2):
            if not (path := Path(sys.argv[1], f"{shape}-{seed}.records")).exists():
                path.write_bytes(b"".join(encode_records(SHAPES[shape](seed))))
            stored, start = path.read_bytes(), time.process_time()
            sides.append(LocalReduction([stored], options))
        print(f"{shape} index: {time.process_time() - start:.2f} s")
        (index, _), baseline = sides[0].partitions[0], sides[1]
        baseline.run_rounds(methods.compute_result(baseline.columns, options))
        for step, label in enumerate(("first result", "result", "explanation", "comparison")):
            order = index.sort_records(np.arange(index.row_count - (3 - step) * NEW_RECORD_COUNT))
            columns, snapshot = index.build_columns(order), index.take_snapshot(order)
            if label == "comparison":
                rounds = methods.compute_comparison(columns, baseline.columns, None, options)
                measure_rounds(label, rounds, PairSnapshot(snapshot, baseline.snapshots[0]))
            elif label == "explanation":
                measure_rounds(label, methods.compute_explanation(columns, options), snapshot)
            else:
                measure_rounds(label, methods.compute_result(columns, options), snapshot)


if __name__ == "__main__":
    main()
