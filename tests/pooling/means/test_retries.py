"""The interval covers the first attempts if scores decide which workers run again."""

import pytest

import forkline
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.means.builders import flatten_evidence, list_ids, summarize_private_scores


@pytest.mark.parametrize("has_trigger", [False, True])
@pytest.mark.parametrize("has_new_worker_ids", [False, True])
def test_means_of_retries_until_a_pass_are_covered(has_new_worker_ids, has_trigger):
    def draw_records(rng):
        for test, pass_rate in enumerate(rng.beta(1, 1.5, 200)):
            for attempt in range(3):
                has_passed = rng.random() < pass_rate
                yield forkline.Record.from_scores(
                    [float(has_passed)],
                    {"test_case": [f"t{test}"], "observation": [f"log-{test}-{attempt}"]},
                    worker_id=f"w{test}-{attempt * has_new_worker_ids}",
                    lineage=["s", f"f{test % 10}"],
                )
                if has_passed if has_trigger else rng.random() < 0.4:
                    break

    assert_coverage(draw_records, 0.4)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_means_of_shards_repeated_after_a_low_score_are_covered(has_trigger):
    def draw_records(rng):
        for index, effects in enumerate(rng.normal(0, 0.3, (100, 10))):
            for scores in rng.normal(effects, 1, (3, 10)):
                yield forkline.Record.from_scores(
                    scores.tolist(),
                    {"test_case": list_ids(f"w{index}", 10)},
                    worker_id=f"w{index}",
                    lineage=["s", f"f{index % 10}"],
                )
                if (scores.mean() if has_trigger else rng.normal()) > 0:
                    break

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize("layout", ["fresh_tests", "flat_lists"])
def test_retries_with_other_evidence_are_covered(layout):
    def draw_records(rng):
        for index in range(100):
            for attempt, scores in enumerate(rng.normal(size=(3, 10)), 3 * index):
                if layout == "fresh_tests":
                    yield summarize_private_scores(attempt, scores, []) | {"worker_id": str(index)}
                else:
                    record = summarize_private_scores(index, scores, [], observation=[f"{attempt}"])
                    yield flatten_evidence(record) | {"worker_id": str(attempt)}
                if scores.mean() < 0:
                    break

    assert_coverage(draw_records, 0)
