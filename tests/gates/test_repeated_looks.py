"""Which results get an interval for repeated looks, and how wide it is."""

import numpy as np
import pytest
from msgspec.structs import replace

import forkline
from forkline.gates.repeated_looks import add_sequential_interval, compute_sequential_interval
from tests.pooling.scores.score_builders import name_scores
from tests.pooling.test_incomplete_attempts import compute_early_interval

RECORDS = [{"worker_id": f"w{n}", "scores": {f"t{n}": n > 1}} for n in range(50)]


def test_interval_is_wider_within_the_score_range_and_only_while_workers_are_missing():
    result = replace(forkline.pool(RECORDS), expected_workers=100, is_incomplete=True)

    interval = add_sequential_interval(result).sequential_interval

    # The boundary at half of the workers is sqrt(17 / 16 * ln(17 / 0.05^2)) = 3.062.
    margin_ratio = (result.estimate - interval.lower) / (result.estimate - result.interval.lower)
    assert (margin_ratio, interval.upper) == (pytest.approx(3.062 / 1.96, rel=1e-3), 1)
    for fields in (
        {"state": "sealed"},
        {"is_incomplete": False},
        {"expected_workers": None},
        {"worker_count": 7},
    ):
        assert add_sequential_interval(replace(result, **fields)).sequential_interval is None


def test_difference_is_widened_if_either_run_is_incomplete():
    comparison = forkline.compare(RECORDS, RECORDS)
    incomplete = replace(comparison.b, expected_workers=100, is_incomplete=True)
    arguments = comparison.difference, comparison.interval, None

    interval = compute_sequential_interval(*arguments, [comparison.a, incomplete])

    assert interval.upper / comparison.interval.upper == pytest.approx(3.062 / 1.96, rel=1e-3)
    assert compute_sequential_interval(*arguments, [comparison.a, comparison.b]) is None


@pytest.mark.parametrize("kind", ["prompt", "cluster"])
def test_sequential_interval_allows_for_a_rare_group(kind):
    rng, rare_share = np.random.default_rng(0), 0.03
    options = {"cluster_by": "repo"} if kind == "cluster" else {}

    def draw_record(index):
        group = "rare" if rng.random() < rare_share else "usual"
        scores = name_scores((rng.random(200) < 0.75 * (group == "usual")).tolist(), 200 * index)
        record = {"worker_id": f"w{index}", "scores": scores}
        if kind == "cluster":
            return record | {"tags": {test: {"repo": group} for test in scores}}
        return record | {"evidence": {"prompt": [group]}}

    runs = (list(map(draw_record, range(50))) for _ in range(60))
    intervals = [compute_early_interval(records, 200, **options) for records in runs]
    coverage = np.mean([item.lower <= 0.75 * (1 - rare_share) <= item.upper for item in intervals])
    assert coverage >= 0.88
