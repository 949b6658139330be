"""The synthetic records have the advertised structure and distribution."""

import json
import math
from collections import Counter

import numpy as np
import pytest

import forkline
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.scenario import pool_workload
from forkline.synthetic.workload import Traffic, Workload

PATTERNS = ["shared", "inherited", "zipf", "distinct"]


def generate_records(**parameters):
    generator = RecordGenerator(Workload(**{"reexecution_fraction": 0.0} | parameters))
    return [json.loads(line) for line in generator.generate_lines(generator.plan_executions())]


def get_ids(record):
    return set(record["evidence"]["test_case"])


@pytest.mark.parametrize("pattern", PATTERNS)
@pytest.mark.parametrize(("ids_per_record", "overlap"), [(1, 0.9), (40, 0.0), (40, 0.9), (40, 1.0)])
def test_records_are_valid_and_hold_distinct_ids(pattern, ids_per_record, overlap):
    records = generate_records(
        worker_count=20, pattern=pattern, ids_per_record=ids_per_record, overlap=overlap
    )
    assert len({forkline.Record.from_dict(record).worker_id for record in records}) == 20
    assert {len(get_ids(record)) for record in records} == {ids_per_record}


@pytest.mark.parametrize("pattern", PATTERNS)
def test_any_process_generates_the_same_record(pattern):
    workload = Workload(worker_count=300, pattern=pattern, fork_effect_stddev=0.1)
    executions = RecordGenerator(workload).plan_executions()
    lines = list(RecordGenerator(workload).generate_lines(executions))
    assert list(RecordGenerator(workload).generate_lines(executions[2::7])) == lines[2::7]


def test_seed_changes_the_evidence():
    first, second = (generate_records(worker_count=1, seed=seed)[0] for seed in (1, 2))
    assert get_ids(first).isdisjoint(get_ids(second))


def test_shared_pattern_has_the_requested_overlap():
    counts = Counter(
        item for record in generate_records(worker_count=50) for item in get_ids(record)
    )
    assert Counter(counts.values()) == {50: 180, 1: 50 * 20}


def test_inherited_overlap_is_proportional_to_the_common_ancestors():
    records = generate_records(worker_count=200, pattern="inherited", branch_count=2)
    common_counts = set()
    for record in records[1:]:
        pairs = zip(records[0]["lineage"], record["lineage"], strict=True)
        common_count = next((index for index, (a, b) in enumerate(pairs) if a != b), 6)
        assert len(get_ids(records[0]) & get_ids(record)) == 30 * common_count
        common_counts.add(common_count)
    assert len(common_counts) >= 5


def test_zipf_pattern_has_a_heavy_head_and_a_long_tail():
    records = generate_records(worker_count=200, pattern="zipf")
    counts = sorted(Counter(item for record in records for item in get_ids(record)).values())
    assert counts[-1] == 200
    assert counts[-200] > 5
    assert counts[len(counts) // 2] == 1


@pytest.mark.parametrize("depth", [1, 2, 6])
def test_tree_has_the_requested_depth(depth):
    records = generate_records(worker_count=100, depth=depth, ids_per_record=1)
    assert {len(record["lineage"]) for record in records} == {depth}


def test_skew_makes_branches_uneven():
    records = generate_records(worker_count=110, branch_count=3, skew=1.0, ids_per_record=1)
    assert sorted(Counter(record["lineage"][1] for record in records).values()) == [20, 30, 60]


def test_reexecutions_are_copies_or_divergent():
    workload = Workload(worker_count=1000, ids_per_record=10)
    assert len(RecordGenerator(workload).plan_executions()) == 1050
    result = pool_workload(workload)
    assert (result.worker_count, result.record_count) == (1000, 1010)


@pytest.mark.parametrize("pattern", PATTERNS)
def test_mean_has_exactly_the_variance_that_its_evidence_implies(pattern):
    """Independent of the pooling method: the z-scores of the plain mean are standard normal."""
    z_scores = []
    for seed in range(100 if pattern == "zipf" else 400):
        records = generate_records(worker_count=12, ids_per_record=20, pattern=pattern, seed=seed)
        counts = Counter(item for record in records for item in get_ids(record))
        standard_error = 0.4 * math.hypot(*counts.values()) / (12 * 20)
        z_scores.append((np.mean([item["estimate"] for item in records]) - 0.7) / standard_error)
    tolerance = 3.5 / math.sqrt(len(z_scores))
    assert abs(np.mean(z_scores)) < tolerance
    assert abs(np.std(z_scores) - 1) < tolerance / math.sqrt(2)


def test_pooled_interval_covers_the_true_value_and_the_naive_one_does_not():
    results = [
        pool_workload(Workload(worker_count=64, ids_per_record=30, seed=seed))
        for seed in range(200)
    ]
    coverage = np.mean([item.interval.lower <= 0.7 <= item.interval.upper for item in results])
    naive = [abs(item.naive.estimate - 0.7) <= 1.96 * item.naive.standard_error for item in results]
    assert coverage >= 0.9
    assert np.mean(naive) < 0.4


@pytest.mark.parametrize(
    ("parameter_type", "name", "value"),
    [
        (Workload, "overlap", 1.5),
        (Workload, "depth", 7),
        (Workload, "true_value", math.nan),
        (Workload, "worker_count", 0),
        (Traffic, "process_count", 0),
    ],
)
def test_invalid_parameter_is_named(parameter_type, name, value):
    with pytest.raises(forkline.InvalidRequestError, match=f"{name} .* got {value}"):
        parameter_type(**{name: value})


@pytest.mark.parametrize("pattern", PATTERNS)
def test_graded_scores_average_to_the_mean_that_the_worker_would_report(pattern):
    parameters = {"worker_count": 5, "pattern": pattern, "fork_effect_stddev": 0.1}
    scored = generate_records(**parameters, score_type="graded")
    means = [np.mean(list(record["scores"].values())) for record in scored]
    expected = [record["estimate"] for record in generate_records(**parameters)]
    assert means == pytest.approx(expected, abs=1e-12)


def test_pass_rate_is_the_true_value_despite_noise_and_fork_effects():
    records = generate_records(
        worker_count=2000,
        ids_per_record=20,
        pattern="distinct",
        depth=1,
        score_type="pass-fail",
        true_value=0.9,
        fork_effect_stddev=0.4,
        noise_fraction=0.5,
        repeat_count=2,
    )
    scores = np.array([list(record["scores"].values()) for record in records])
    assert (scores.shape, set(scores.flat)) == ((2000, 20, 2), {0, 1})
    assert abs(scores.mean() - 0.9) < 4 * math.sqrt(0.9 * 0.1 / 2000)


@pytest.mark.parametrize("noise_fraction", [0.0, 0.3])
def test_only_noise_makes_workers_disagree_on_a_test(noise_fraction):
    first, second = generate_records(
        worker_count=2,
        ids_per_record=4000,
        overlap=1.0,
        score_type="graded",
        noise_fraction=noise_fraction,
    )
    scores = [[record["scores"][name] for name in first["scores"]] for record in (first, second)]
    assert np.corrcoef(scores)[0, 1] == pytest.approx(1 - noise_fraction, abs=0.04)


def test_every_test_has_one_of_the_tags():
    [fields] = generate_records(worker_count=1, score_type="pass-fail", tag_count=3)
    record = forkline.Record.from_dict(fields)
    assert record.tags.keys() == record.scores.keys()
    assert {tags["repo"] for tags in record.tags.values()} == {"repo-0", "repo-1", "repo-2"}
