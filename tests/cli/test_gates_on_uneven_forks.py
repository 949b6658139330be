"""Gates and verdicts allow for small forks, and for fork sizes that predict a subset's scores."""

import random

import pytest

import forkline
from tests.gates import test_bounds
from tests.gates.builders import gate_difference, gate_records


def build_forked_run(fork_sizes, shared_count, private_count, draw_score):
    """`draw_score` takes the size of the fork and the index of the test in its record."""
    return [
        {
            "worker_id": f"w{fork}-{worker}",
            "lineage": ["root", f"f{fork}"],
            "scores": {
                f"t{n}" if n < shared_count else f"t{fork}-{worker}-{n}": draw_score(size, n)
                for n in range(shared_count + private_count)
            },
        }
        for fork, size in enumerate(fork_sizes)
        for worker in range(size)
    ]


def assert_covers_omitted_failures(fork_sizes, shared_count, omitted_count, rate=0.95):
    rng = random.Random(1)
    *others, last = build_forked_run(fork_sizes, shared_count, 20, lambda *_: rng.random() < rate)
    baseline = build_forked_run(fork_sizes, shared_count, 20, lambda *_: rng.random() < 0.8)
    kept = dict(list(last["scores"].items())[: len(last["scores"]) - omitted_count])
    partial = [*others, last | {"scores": kept}]
    filled = [*others, last | {"scores": dict.fromkeys(last["scores"], False) | kept}]
    expected = forkline.pool(filled)

    gated = gate_records(partial, expected_tests=expected.distinct_evidence.count)

    assert gated.interval.lower <= expected.evidence_interval.lower
    expected_lower = forkline.compare(filled, baseline, branch_depth=0).interval.lower
    assert gate_difference(partial, baseline).interval.lower <= expected_lower


@pytest.mark.parametrize("fork_sizes", [[10] * 6 + [1], [20, 1], [30, 2]])
@pytest.mark.parametrize("shared_count", [0, 200])
def test_gates_cover_failures_that_the_smallest_fork_omits(fork_sizes, shared_count):
    assert_covers_omitted_failures(fork_sizes, shared_count, 17)


def test_comparison_covers_omitted_tests_that_outweigh_their_fork():
    test_bounds.test_comparison_covers_filled_omitted_tests(1114, list)


@pytest.mark.parametrize(("slope", "expected"), [(0, "a_higher"), (0.03, "inconclusive")])
def test_subset_verdict_respects_informative_branch_size(slope, expected):
    rng, sizes = random.Random(1), (1, 2, 3, 4, 6, 8, 10, 12)

    def build_run(rate, slope):
        def draw_score(size, index):
            shift = slope * (size - 6)  # it cancels between the two slices of `score`
            score_rate = rate + (shift if index % 2 else -shift)
            return {"score": rng.random() < score_rate, "safe": rng.random() < rate + shift}

        return [
            item | {"tags": {test: {"half": str(int(test[-1]) % 2)} for test in item["scores"]}}
            for item in build_forked_run(sizes, 0, 300, draw_score)
        ]

    comparison = forkline.compare(build_run(0.7, slope), build_run(0.2, 0))

    assert comparison.verdict == "a_higher"
    subsets = [comparison.metrics["safe"], *comparison.slices]
    assert [(item.interval.lower > 0, item.verdict) for item in subsets] == [(True, expected)] * 3
