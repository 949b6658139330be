"""Properties of the method on arbitrary record sets."""

import math
from typing import Any

import msgspec
import numpy as np
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from scipy import stats

import forkline
from forkline.records import record_limits
from forkline.records.score_summary import compute_precision
from tests.pooling.means.builders import (
    RecordDict,
    build_record,
    compute_floor,
    get_half_width,
    list_ids,
)

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
property_settings = settings(max_examples=150, derandomize=True, deadline=None, database=None)

KINDS = ("test_case", "prompt", "observation", "base_model")
seeds = st.integers(0, 2**32)
evidence_objects = st.dictionaries(
    st.sampled_from(KINDS), st.lists(st.sampled_from("abcdefghijkl"), min_size=1), min_size=1
)
extreme_records = st.fixed_dictionaries(
    {
        "worker_id": st.sampled_from("abcdefghijklmnop"),
        "estimate": st.floats(0, 1)
        | st.floats(-record_limits.MAX_ESTIMATE_MAGNITUDE, record_limits.MAX_ESTIMATE_MAGNITUDE),
        "precision": st.integers(-59, 59).map(lambda exponent: 10.0**exponent)
        | st.floats(record_limits.MIN_PRECISION, record_limits.MAX_PRECISION),
        "sample_count": st.integers(1, 20) | st.integers(1, record_limits.MAX_SAMPLE_COUNT),
        "evidence": evidence_objects,
        "lineage": st.lists(st.sampled_from("abc"), max_size=3),
    }
)


@st.composite
def generate_scored_records(draw: st.DrawFn) -> RecordDict:
    scores = draw(st.lists(st.sampled_from([0, 1, 1, 1, 0.5]), min_size=1, max_size=6))
    fields = draw(extreme_records)
    record = forkline.Record.from_scores(scores, ["id"], worker_id=fields["worker_id"]).to_dict()
    return record | {"evidence": fields["evidence"], "lineage": fields["lineage"]}


record_sets = st.lists(extreme_records, min_size=1, max_size=14) | st.lists(
    generate_scored_records(), min_size=1, max_size=14
)


def generate_ordinary_records(seed: int) -> list[RecordDict]:
    """Return distinct workers with random overlap, lineage, precision and disagreement."""
    rng = np.random.default_rng(seed)
    pool = list_ids("case", int(rng.choice([12, 50, 5000])))
    stddev, fanout, depth = rng.choice([0.01, 0.1, 0.5]), rng.integers(1, 9), rng.integers(3)
    return [
        build_record(
            f"w{index}",
            rng.normal(0.5, stddev),
            rng.lognormal(4.6, 1),
            evidence={
                "test_case": [pool[i] for i in rng.integers(len(pool), size=rng.integers(1, 12))],
                "observation": list_ids(f"w{index}", int(rng.integers(6))),
            },
            lineage=["root", *map(str, rng.integers(fanout, size=depth))],
            sample_count=int(rng.integers(5, 100)),
        )
        for index in range(rng.integers(1, 30))
    ]


def has_derived_precision(record: RecordDict) -> bool:
    count = record["sample_count"]
    precision = compute_precision(count, count * record["estimate"], 0, 0, False, 0)
    return math.isclose(record["precision"], precision, rel_tol=1e-8)


def list_numbers(value: Any) -> list[float]:
    if isinstance(value, dict | list):
        children = value.values() if isinstance(value, dict) else value
        return [number for child in children for number in list_numbers(child)]
    return [value] if isinstance(value, float) else []


@property_settings
@given(record_sets, st.sampled_from([1e-300, 0.5, 0.95, 1 - 1e-16]))
def test_every_record_set_has_a_finite_explanation(
    records: list[RecordDict], confidence: float
) -> None:
    explanation = forkline.explain(records, confidence)

    assert all(map(math.isfinite, list_numbers(msgspec.to_builtins(explanation))))
    result = explanation.result
    assert result.interval.lower <= result.evidence_interval.lower <= result.estimate
    assert result.estimate <= result.evidence_interval.upper <= result.interval.upper
    assert result.sensitivity.interval.lower <= result.interval.lower
    assert result.interval.upper <= result.sensitivity.interval.upper
    shares = msgspec.structs.astuple(explanation.variance_shares)
    assert min(shares) >= 0
    assert sum(shares) == pytest.approx(1)


@property_settings
@given(record_sets, st.sampled_from([0.0, 1e-300, 1.0, 1e29]))
def test_every_declared_range_gives_a_finite_explanation(
    records: list[RecordDict], padding: float
) -> None:
    estimates = [record["estimate"] for record in records]
    lowest, highest = max(-1e30, min(estimates) - padding), min(1e30, max(estimates) + padding)
    assume(lowest < highest)

    explanation = forkline.explain(records, score_range=(lowest, highest))

    assert all(map(math.isfinite, list_numbers(msgspec.to_builtins(explanation))))
    interval = explanation.result.interval
    assert interval.lower <= explanation.result.estimate <= interval.upper


@property_settings
@given(record_sets, record_sets)
def test_every_pair_of_record_sets_has_a_finite_comparison(
    records_a: list[RecordDict], records_b: list[RecordDict]
) -> None:
    comparison = forkline.compare(records_a, records_b)

    assert all(map(math.isfinite, list_numbers(msgspec.to_builtins(comparison))))
    assert comparison.interval.lower <= comparison.difference <= comparison.interval.upper


@property_settings
@given(record_sets | seeds.map(generate_ordinary_records), st.sampled_from([0.5, 0.95, 0.999]))
def test_interval_is_never_narrower_than_the_distinct_evidence(
    records: list[RecordDict], confidence: float
) -> None:
    result = forkline.pool(records, confidence)

    floor = result.distinct_evidence.standard_error
    if result.score_range or not any(map(has_derived_precision, records)):
        assert floor == pytest.approx(compute_floor(records), rel=1e-9, abs=0)
    width = result.evidence_interval.upper - result.evidence_interval.lower
    assert width >= 2 * stats.norm.ppf((1 + confidence) / 2) * floor


@property_settings
@given(record_sets)
def test_copies_and_order_change_nothing(records: list[RecordDict]) -> None:
    assert forkline.pool(records[::-1] + records[:3]) == forkline.pool(records)


@property_settings
@given(seeds)
def test_clones_under_new_worker_ids_buy_no_precision(seed: int) -> None:
    records = generate_ordinary_records(seed)
    clones = [records[0] | {"worker_id": f"clone-{index}"} for index in range(50)]

    expected, result = forkline.pool(records), forkline.pool(records + clones)

    assert result.estimate == pytest.approx(expected.estimate, rel=1e-7)
    assert get_half_width(result) == pytest.approx(get_half_width(expected), rel=1e-6)


@property_settings
@given(seeds)
def test_reexecutions_with_fresh_ids_add_no_weight(seed: int) -> None:
    records = generate_ordinary_records(seed)
    # Without a test of its own, the worker may be a copy until it is re-executed.
    own_tests, *other_tests = (set(record["evidence"]["test_case"]) for record in records)
    assume(own_tests.difference(*other_tests))
    repeats = [records[0] | {"evidence": list_ids(f"fresh-{index}", 9)} for index in range(5)]

    expected, result = forkline.pool(records), forkline.pool(records + repeats)

    assert result.reexecuted_worker_count == 1
    # If the worker shares nothing, a repeat's ID count may replace its own in the line search.
    assert result.estimate == pytest.approx(expected.estimate, abs=0.01 * get_half_width(expected))
    assert get_half_width(result) == pytest.approx(get_half_width(expected), rel=0.01)


@property_settings
@given(seeds, st.sampled_from([0, -0.4, -1e4, 1e4]), st.sampled_from([1, -1, 100, 1e-3, 1e9]))
@pytest.mark.parametrize("offset", [-0.5, -500])
def test_result_follows_a_shift_and_scale(
    offset: float, seed: int, shift: float, scale: float
) -> None:
    records = [r | {"estimate": r["estimate"] + offset} for r in generate_ordinary_records(seed)]
    transformed = [
        r | {"estimate": (r["estimate"] + shift) * scale, "precision": r["precision"] / scale**2}
        for r in records
    ]

    original, result = forkline.pool(records), forkline.pool(transformed)

    bounds = sorted(
        bound / scale - shift for bound in (result.interval.lower, result.interval.upper)
    )
    # Positive scores allow for an unseen zero, and negative ones near 0 may be negated costs.
    # Far below 0, neither applies.
    far = forkline.pool(r | {"estimate": r["estimate"] - 1e4} for r in records).interval
    expected = [far.lower + 1e4, far.upper + 1e4]
    for run, actual in (
        (records, [original.interval.lower, original.interval.upper]),
        (transformed, bounds),
    ):
        estimates = [r["estimate"] for r in run]
        is_far = max(estimates) < -100 * (abs(scale) if run is transformed else 1)
        if is_far or min(estimates) < 0 < max(estimates):
            assert actual == pytest.approx(expected, abs=1e-7)
        assert actual[0] <= expected[0] + 1e-7
        assert actual[1] >= expected[1] - 1e-7
    assert result.estimate / scale - shift == pytest.approx(original.estimate, abs=1e-8)
    assert result.disagreement.q == pytest.approx(original.disagreement.q, rel=1e-6)
