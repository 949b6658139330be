"""The pass over the log gives each part its share of the estimate, on every path of the kernel."""

import random
from collections import Counter, defaultdict

import numpy as np
import pytest
from msgspec.structs import replace

from forkline.pooling.answers import score_snapshot
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.pooling.queries.moment_queries import Centering, PartSumsQuery
from forkline.pooling.queries.score_queries import Grouping
from forkline.pooling.scores.scored_run import design_run
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record

CENTERING = Centering(mean=0.5, own_mean=0.5, unit=2.0, scale=2.0**50)
SLICE_COUNT = 6


def draw_records(rng):
    """Return 30 workers with up to three executions. The last five are branches of their own."""
    records = []
    for worker in range(30):
        tests = [*range(24), *rng.sample(range(24, 200), 4)]
        tags = {f"t{test}": {"slice": str(test % SLICE_COUNT)} for test in tests}
        for _ in range(1 + worker % 7 // 5 + worker % 7 // 6):
            values = [0, 1, 1, None, rng.random()][: 4 + worker % 2]
            scores = {test: rng.choice(values) for test in tags}
            fork = str(worker % 3 if worker < 25 else worker)
            records.append(build_record(worker, scores, "root", fork, tags=tags))
    return records


def compute_expected_sums(records, slice_value, imputed_score):
    """Return each worker's weight and residual sum."""
    execution_counts, cells = Counter(item["worker_id"] for item in records), defaultdict(list)
    for record in records:
        for test, score in record["scores"].items():
            score, worker = imputed_score if score is None else score, record["worker_id"]
            if score is not None and slice_value in (None, record["tags"][test]["slice"]):
                entry = int(worker[1:]), 1 / execution_counts[worker], score
                cells[test, record["lineage"][1]].append(entry)
    sums, branch_counts = np.zeros((2, 30)), Counter(test for test, _ in cells)
    for (test, _), entries in cells.items():
        for worker, share, score in entries:
            weight = share / sum(entry[1] for entry in entries) / branch_counts[test]
            sums[:, worker] += weight, weight * (score - CENTERING.mean) / CENTERING.unit
    return sums


@pytest.mark.parametrize("imputed_score", [None, 1.0])
@pytest.mark.parametrize("min_sliced_score_count", [0, 2**14])
def test_sums_equal_their_definition_alone_and_in_a_batch(
    imputed_score, min_sliced_score_count, monkeypatch
):
    monkeypatch.setattr(score_snapshot, "MIN_SLICED_SCORE_COUNT", min_sliced_score_count)
    reduction = LocalReduction(encode_records(records := draw_records(random.Random(0))))
    columns, [snapshot] = reduction.columns, reduction.snapshots
    design = reduction.run_rounds(design_run(columns, PoolingOptions(), "score")).designs["score"]
    sample = design.sample.reselect(imputed_score=imputed_score)
    workers = np.array([int(columns.node_names[node][1:]) for node in columns.node_indexes])
    parts = [Grouping.from_groups(np.arange(len(workers)), workers, sample.grouping.selection)]
    values = [None, *map(str, range(SLICE_COUNT))]
    samples = [replace(sample, slice_tags={"slice": value} if value else {}) for value in values]

    [batch] = snapshot.answer_query(PartSumsQuery(samples, [CENTERING] * len(samples), parts))

    for value, item, sums in zip(values, samples, batch, strict=True):
        [[alone]] = snapshot.answer_query(PartSumsQuery([item], [CENTERING], parts))
        assert np.array_equal(alone, sums)
        expected = compute_expected_sums(records, value, imputed_score)
        assert sums[:2] / CENTERING.scale == pytest.approx(expected, abs=1e-12)
