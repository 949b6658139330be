"""The names of tests, other evidence, tag values and workers change no estimate or interval."""

import numpy as np
import pytest

from forkline import Record, pool
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records

FORMS = "means", "flat_lists", "scores"


def draw_score_rows(rng):
    """Return each record's scores by test number. Many records tie, overlap or are copies."""
    count, size = rng.choice([3, 4, 6, 9]), rng.choice([1, 2, 3, 10])
    designs = [
        np.arange(count * size).reshape(count, size),
        rng.integers(2 * size + 2, size=(count, size)),
        np.arange(count)[:, None] % 2 * size + np.arange(size),
        np.column_stack([rng.permutation(count), rng.permutation(count)]),
    ]
    values = [[1.0], [0.0, 1.0], [0.0, 0.1, 0.2, 0.3], rng.normal(size=100)][rng.integers(4)]
    tests = designs[rng.integers(len(designs))]
    is_noisy = rng.random(tests.shape) < rng.choice([0, 0, 0.2, 1])
    scores = np.where(is_noisy, rng.choice(values, tests.shape), rng.choice(values, 100)[tests])
    rows = [dict(zip(*row, strict=True)) for row in zip(tests, scores.tolist(), strict=True)]
    halves = [dict(list(row.items())[::2]) for row in rows]
    return rows + [[], rows, rows[::2], halves][rng.integers(4)]


def draw_run(seed, form, prefix):
    rng = np.random.default_rng(seed)
    rows, records = draw_score_rows(rng), []
    worker_count = len(rows) // rng.choice([1, 2]) + 1
    lineages = rng.integers(3, size=(worker_count, rng.integers(3)))
    tags, (prompt_count, observation_count) = rng.integers(9, size=100), rng.choice([0, 1, 3], 2)
    for index, row in enumerate(rows):
        scores = {f"{prefix}t{test}": score for test, score in row.items()}
        evidence = {
            kind: sorted({f"{prefix}{kind}{n}" for n in rng.integers(7, size=count)})
            for kind, count in (("prompt", prompt_count), ("observation", observation_count))
            if count
        }
        names = {
            "worker_id": f"{prefix}w{index % worker_count}",
            "lineage": [f"{prefix}f{fork}" for fork in lineages[index % worker_count]],
        }
        if form == "scores":
            row_tags = {f"{prefix}t{test}": {"repo": f"{prefix}{tags[test]}"} for test in row}
            records.append(Record.from_scores(scores, evidence or None, tags=row_tags, **names))
        else:
            evidence["test_case"] = list(scores)
            flat_list = [item for ids in evidence.values() for item in ids]
            ids = flat_list if form == "flat_lists" else evidence
            records.append(Record.from_scores(list(scores.values()), ids, **names))
    return records


def list_figures(records, **options):
    result = pool(records, **options)
    return [result.estimate, result.interval.lower, result.interval.upper]


def test_renaming_tests_changes_no_interval():
    def build_run(prefix):
        return [
            Record.from_scores(
                scores[shard].tolist(),
                {"test_case": [f"{prefix}-{shard}-{test}" for test in range(20)]},
                worker_id=f"w{(shard + clone) % 6}",
            )
            for shard, clone in np.ndindex(6, 2)
        ]

    scores = np.random.default_rng(0).normal(size=(6, 20))
    expected, *others = (list_figures(build_run(prefix), branch_depth=0) for prefix in range(10))

    assert others == [pytest.approx(expected)] * len(others)


@pytest.mark.parametrize("form", FORMS)
def test_renaming_changes_no_figure_of_random_runs_with_ties(form):
    for seed in *range(80), 241:  # in the last run, two units are equally central
        original, renamed = (
            list_figures(draw_run(seed, form, prefix), branch_depth=None if seed % 4 else 0)
            for prefix in "ab"
        )

        assert renamed == pytest.approx(original, rel=1e-6, abs=1e-6), f"{seed=}"


@pytest.mark.parametrize("form", FORMS)
def test_runs_with_ties_have_the_same_bits_in_any_order_and_partitioning(form):
    for seed in range(30):
        records = draw_run(seed, form, "a")
        reduction = LocalReduction(encode_records(records[::-1]), partition_count=2 + seed % 3)

        result = reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS))

        expected = pool(records)
        assert (result.estimate, result.interval) == (expected.estimate, expected.interval), seed


def test_renaming_workers_changes_no_interval_of_equally_central_means():
    def build_run(prefix):
        return [
            {
                "worker_id": f"{prefix}-{n}",
                "lineage": list(lineage),
                "estimate": estimate,
                "precision": precision,
                "sample_count": 30,
                "evidence": {"test_case": [f"{n}-{t}" for t in range(30)], "prompt": list(prompts)},
            }
            for n, (prompts, lineage, estimate, precision) in enumerate(rows)
        ]

    rows = [
        ("ab", "01", 0.475, 264.0),
        ("cd", "21", 0.508, 253.0),
        ("ab", "03", 0.492, 244.0),
        ("cd", "23", 0.517, 249.0),
        ("bd", "03", 0.442, 234.0),
        ("ab", "01", 0.317, 332.0),
    ]
    expected, *others = (list_figures(build_run(prefix)) for prefix in range(20))

    assert others == [pytest.approx(expected)] * len(others)
