"""Uneven forks and prompts, on which the method for means undercovers."""

from collections.abc import Sequence

import numpy as np
import pytest

import forkline
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.known_issues.interval_coverage import assert_coverage
from tests.pooling.means.builders import list_ids

pytestmark = pytest.mark.parametrize("has_scores", [False], ids=["means"])


def build_private_record(
    index: int, scores: np.ndarray, lineage: Sequence[str], has_scores: bool, **evidence: list[str]
) -> forkline.Record:
    """Return a worker with tests of its own, which reports `scores` or only their mean."""
    test_ids, values = list_ids(f"w{index}", len(scores)), scores.tolist()
    if has_scores:
        by_test = dict(zip(test_ids, values, strict=True))
        return forkline.Record(f"w{index}", scores=by_test, evidence=evidence, lineage=lineage)
    return forkline.Record.from_scores(
        values, evidence | {"test_case": test_ids}, worker_id=f"w{index}", lineage=lineage
    )


@xfail_with_trigger("the t test for sizes that predict scores has too little power")
def test_selected_subforks_with_weak_effects_are_covered(has_scores, has_trigger):
    def draw_records(rng):
        workers = [
            (effect, ["s", f"b{branch}", f"c{fork}"])
            for branch, effects in enumerate(rng.normal(0, 0.05, (8, 8)))
            for fork, effect in enumerate(effects)
            for _ in range(20 if fork == (effects.argmax() if has_trigger else 0) else 1)
        ]
        return [
            build_private_record(index, rng.normal(effect, 1, 20), lineage, has_scores)
            for index, (effect, lineage) in enumerate(workers)
        ]

    assert_coverage(draw_records, 0)


@xfail_with_trigger("a prompt that only one worker has is no level of a factor")
def test_second_prompt_of_one_worker_is_covered(has_scores, has_trigger):
    prompts = (np.arange(60) < (1 if has_trigger else 2)).astype(int)

    def draw_records(rng):
        return [
            build_private_record(
                index,
                rng.normal(effect, 1, 20),
                ["s", f"f{index % 10}"],
                has_scores,
                prompt=[f"system-{prompts[index]}", *list_ids(f"prompt-{index}", 20)],
            )
            for index, effect in enumerate(rng.normal(0, 0.4, 2)[prompts])
        ]

    assert_coverage(draw_records, 0)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_informative_branch_size_is_rare_without_selection(has_scores, has_trigger):
    """A gate refuses every run with this warning, whose significance level is 2%."""
    sizes = np.arange(1, 13) if has_trigger else np.resize([6, 7], 12)
    branches, rng = np.repeat(np.arange(12), sizes), np.random.default_rng(0)

    results = [
        forkline.pool(
            build_private_record(i, rng.normal(effect, 1, 10), ["s", f"f{branches[i]}"], has_scores)
            for i, effect in enumerate(rng.normal(0, 0.1, 12)[branches])
        )
        for _ in range(300)
    ]

    warning_rate = np.mean(["informative_branch_size" in result.warnings for result in results])
    assert_correct(warning_rate <= 0.045, warning_rate)  # three standard errors above 2%
