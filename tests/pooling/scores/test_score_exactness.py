"""No bit of a document depends on arrival order, copies, partitions or other indexed records."""

import hashlib
import random
from fractions import Fraction

import msgspec
import numpy as np
import pytest

import forkline
from forkline.pooling.answers.moment_kernels import sum_tests
from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.comparison import compare_stored
from forkline.pooling.index.kinds import build_fixed_mask
from forkline.pooling.methods import compute_explanation
from forkline.pooling.pool import LocalReduction, encode_records, run_rounds
from forkline.pooling.queries.moment_queries import MANTISSA_SPLIT_BITS
from forkline.records.formats.batch import pack_coded_batch, pack_raw_batch
from forkline.results import SCORE_METHOD_VERSION, Comparison, Explanation
from forkline.schema import PoolingOptions
from tests.pooling.scores.score_builders import build_record, draw_run

# A change of any bit needs a new method version.
EXPECTED_DIGESTS = {
    "forkline-scores/5": "1c45492f0964aa44f1bd72f057677d83e28830e9e582d2bfddca01cdbb12b05b"
}
OPTIONS = [
    PoolingOptions(),
    PoolingOptions(cluster_by="repo", confidence=0.9),
    PoolingOptions(where={"half": "2"}, branch_depth=2, fixed_kinds=("test_case", "prompt")),
]


def explain_subset(stored, others, options, partition_count, rng) -> Explanation:
    """Index `stored` among `others`, and add more of them after taking the snapshots."""
    arrivals = stored + rng.choices(stored, k=3) + others[1:]
    rng.shuffle(arrivals)
    snapshots, columns = [], []
    for partition in range(partition_count):
        index = RunIndex(build_fixed_mask(options.fixed_kinds), partition, partition_count)
        batches = [pack_coded_batch(arrivals[1::3]), pack_raw_batch(arrivals[2::3])]
        rows = np.r_[
            index.add_records(b"".join(arrivals[::3])), index.add_batches(b"".join(batches))
        ]
        is_selected = [item in stored for i in range(3) for item in arrivals[i::3]]
        order = index.sort_records(rows[is_selected])
        snapshots.append(index.take_snapshot(order))
        columns += [] if partition else [index.build_columns(order)]
        index.add_records(others[0])
    return run_rounds(compute_explanation(columns[0], options), snapshots)


@pytest.mark.parametrize("seed", range(24))
def test_explanation_is_a_function_of_the_record_set(seed):
    rng, options = random.Random(seed), OPTIONS[seed % len(OPTIONS)]
    stored, others = (list(encode_records(draw_run(rng))) for _ in range(2))
    reduction = LocalReduction(stored, options)
    expected = reduction.run_rounds(compute_explanation(reduction.columns, options))

    for partition_count in (1, 2, 7):
        actual = explain_subset(stored, others, options, partition_count, rng)
        assert msgspec.json.encode(actual) == msgspec.json.encode(expected)
    # JSON has no NaN and no infinity, so only a finite document survives.
    assert msgspec.json.decode(msgspec.json.encode(expected), type=Explanation) == expected


@pytest.mark.parametrize("seed", range(18))
def test_comparison_is_a_function_of_the_record_sets_and_antisymmetric(seed):
    rng, options = random.Random(seed), OPTIONS[seed % len(OPTIONS)]
    a, b = (list(encode_records(draw_run(rng))) for _ in range(2))
    expected = compare_stored(a, b, options)

    for partition_count in (2, 5):
        actual = compare_stored(a[::-1] + a[:2], b[::-1], options, partition_count)
        assert msgspec.json.encode(actual) == msgspec.json.encode(expected)
    assert msgspec.json.decode(msgspec.json.encode(expected), type=Comparison) == expected
    reverse = compare_stored(b, a, options)
    assert reverse.difference == -expected.difference
    assert reverse.interval.lower == pytest.approx(-expected.interval.upper, abs=1e-8)


@pytest.mark.parametrize("branch_count", [0, 3])
@pytest.mark.parametrize("is_graded", [False, True])
def test_equal_lists_of_known_tests_give_the_bits_of_unequal_ones(branch_count, is_graded):
    """Records whose known tests are equal are summed in vectors, and any others one by one."""
    rng = random.Random(branch_count)

    def draw_record(worker: int):
        tests = [f"shared-{index}" for index in range(37)] + [f"own-{worker}-{rng.randrange(2)}"]
        scores = {test: rng.random() if is_graded else rng.randrange(2) for test in tests}
        return build_record(worker, scores, *[f"fork-{worker % 3}"][:branch_count])

    records = [draw_record(worker) for worker in [*range(40), 5, 5, 9]]
    # In one record that arrives first, every test is known. Each list then has its own test.
    all_tests = build_record("x", {test: 0 for record in records for test in record["scores"]})
    stored, index = list(encode_records([all_tests, *records])), RunIndex(0)
    order = index.sort_records(index.add_records(b"".join(stored))[1:])
    rounds = compute_explanation(index.build_columns(order), PoolingOptions())
    expected = run_rounds(rounds, [index.take_snapshot(order)])

    reduction = LocalReduction(stored[1:])
    actual = reduction.run_rounds(compute_explanation(reduction.columns, PoolingOptions()))
    assert msgspec.json.encode(actual) == msgspec.json.encode(expected)


@pytest.mark.parametrize("top_exponent", [-1060, -1000, 0, 1000])
@pytest.mark.parametrize("exponent_spread", [1, 27, 90])
def test_sum_of_tests_is_exact(top_exponent, exponent_spread):
    rng, bins = np.random.default_rng(exponent_spread), np.zeros((2048, 2), np.int64)
    exponents = top_exponent - rng.integers(0, exponent_spread, 1000)
    values = np.ldexp(rng.uniform(-1, 1, 1000), exponents) * (rng.random(1000) < 0.9)
    is_selected, limits = rng.random(1000) < 0.8, np.array([np.inf, -np.inf])
    values[~is_selected] *= 2**20
    sum_tests(is_selected, values, np.ones(1000, np.int32), bins, limits)
    rows = enumerate(bins.tolist())
    total = sum(((high << MANTISSA_SPLIT_BITS) + low) << row for row, (high, low) in rows)
    assert Fraction(total, 2**1075) == sum(map(Fraction, values[is_selected].tolist()))


def test_results_equal_those_of_the_method_version():
    rng, digest = random.Random(0), hashlib.sha256()
    for index in range(30):
        records = draw_run(rng)
        digest.update(
            msgspec.json.encode(forkline.pool(records, cluster_by=[None, "repo"][index % 2]))
        )
    assert digest.hexdigest() == EXPECTED_DIGESTS[SCORE_METHOD_VERSION]
