"""Compiles or loads every kernel of the reduce, so that no request waits for Numba."""

import numpy as np

from forkline.pooling.comparison import compare, survey_reduction
from forkline.pooling.index import holder_lists
from forkline.pooling.methods import compute_explanation
from forkline.pooling.paired.run_summary import summarize_hypothesis
from forkline.pooling.pool import (
    DEFAULT_OPTIONS,
    LocalReduction,
    encode_records,
    explain,
    explain_stored,
    run_rounds,
)
from forkline.pooling.queries.evidence_queries import OverlapQuery
from forkline.pooling.scores.scored_run import design_run
from forkline.records.placeholders import ValidRoster
from forkline.records.record_layout import ALL_KINDS_MASK, DEFAULT_METRIC
from forkline.reduce.streams.extent_kernel import read_ranges


def load_kernels() -> None:
    """Run both methods on records that reach every kernel."""
    record = {"worker_id": "w", "estimate": 0, "precision": 1, "sample_count": 1}
    evidence = [str(number) for number in range(100)]  # enough to grow a key table
    stored_records = list(encode_records([record | {"evidence": evidence}]))
    explain_stored(stored_records)
    # The method for means asks a grouped query only of branches.
    query = OverlapQuery(ALL_KINDS_MASK, np.ones((1, 1), np.int64), np.zeros(1, np.int64))
    LocalReduction(stored_records).snapshots[0].answer_query(query)
    # Only IDs that some of the workers share form factors.
    explain(record | {"worker_id": str(i), "evidence": [str(i), "ab"[i % 2]]} for i in range(4))
    # Sets that overlap irregularly form no factor, so a sample of them is searched.
    explain(
        record | {"worker_id": str(i), "evidence": [str(i * n % 11) for n in range(1, 8)]}
        for i in range(1, 11)
    )
    # One execution of a shard has ended early.
    explain(
        record | {"worker_id": str(i), "evidence": {"test_case": list(tests)}}
        for i, tests in enumerate(("ab", "abc", "def", "ghi"))
    )
    holder_lists.load_kernels()
    read_ranges([])
    # Workers that share a trial, with metadata that gates read.
    marked = record | {"evidence": ["a"], "trial": "0", "metadata": {"forkline_options": "{}"}}
    survey_reduction(LocalReduction(encode_records([marked, marked | {"worker_id": "v"}])))
    runs = [
        [
            {
                "worker_id": str(worker),
                "scores": {"a": score, "b": 1, "c": None},
                "tags": {"a": {"tag": "a"}},
                "evidence": {"prompt": [str(worker % 2)]},
            }
            for worker in range(4)
        ]
        for score in (0, 1)
    ]
    explain(runs[0], cluster_by="tag")
    compare(runs[0], runs[1])
    LocalReduction(stored_records, roster=ValidRoster([{"worker_id": "w", "tests": ["a"]}]))
    repeats = {"scores": {"a": [0, 1], "b": [0, 1, 1]}, "tags": {"a": {"tag": "a"}}}
    explain([{"worker_id": "w", **repeats}])
    # The even tests fail, and are retried twice.
    explain(
        {"worker_id": "w", "scores": {str(n): n % 2 + gain for n in range(0, 40, 1 + bool(gain))}}
        for gain in (0, 0.25, 0.5)
    )
    # Uneven workers, and clusters that divide their tests.
    tags = {str(n): {"tag": str(n % 2)} for n in range(9)}
    shards = [{str(n): n % 4 > 0 for n in tests} for tests in (range(2), range(2, 9))]
    explain(
        (
            {"worker_id": str(w), "scores": scores, "tags": {test: tags[test] for test in scores}}
            for w, scores in enumerate(shards)
        ),
        cluster_by="tag",
    )
    # With this many scores, slices copy their cells, and the tables are kept for the next snapshot.
    large = {"scores": dict.fromkeys("ab", [0, 1] * 2**12), "tags": {"a": {"tag": "a"}}}
    reduction = LocalReduction(encode_records(large | {"worker_id": name} for name in "vw"))
    index, _ = reduction.partitions[0]
    for rows in np.arange(2), np.arange(1):
        order = index.sort_records(rows)
        rounds = compute_explanation(index.build_columns(order), DEFAULT_OPTIONS)
        run_rounds(rounds, [index.take_snapshot(order)])
    explain([{"worker_id": "w", "scores": {"a": None}}], missing_score=0)
    # Two executions of a worker tie in the slots of pass@k.
    explain({"worker_id": "w", "scores": {"a": [score, 1]}} for score in (0, 1))
    # Forks with their own tests have a pass@k each.
    for_forks = [{"worker_id": w, "scores": {w: [0, 1], 2 * w: [1, 1]}} for w in "vw"]
    compare(for_forks, for_forks)
    explain(runs[0], roster=[{"worker_id": "0", "tests": ["d"]}])
    explain(record | {"lineage": [str(index // 2)]} for index, record in enumerate(runs[0]))
    # Three distinct records on the same tests are compared with a reference.
    explain({"worker_id": str(w), "scores": {str(n): n > w for n in range(8)}} for w in range(3))
    # Records with equal means are ranked by their overlaps.
    explain({"worker_id": str(w), "scores": {str(n): n != w for n in range(8)}} for w in range(3))
    # The clusters of a comparison are nested in its branches, whose forks are uneven.
    runs = [
        [
            {
                "worker_id": str(worker),
                "lineage": [str(worker % 4), str(worker < 4)],
                "scores": {f"{worker} {test}": worker % 2 * gap + test / 10 for test in range(4)},
                "tags": {f"{worker} {test}": {"tag": str(worker)} for test in range(4)},
            }
            for worker in range(12)
        ]
        for gap in (1, 2)
    ]
    compare(runs[0], runs[1], cluster_by="tag")
    # The summary of a large run has a kernel of its own, and a million scores would slow the start.
    records = (x | {"scores": {"a": n, "b": 0}, "tags": {}} for n, x in enumerate(runs[0]))
    reduction = LocalReduction(encode_records(records))
    run = reduction.run_rounds(design_run(reduction.columns, DEFAULT_OPTIONS, DEFAULT_METRIC))
    design = run.designs[DEFAULT_METRIC]
    reduction.run_rounds(summarize_hypothesis(design, design.hypotheses[0], is_large=True))
