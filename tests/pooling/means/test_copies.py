"""A record whose scores already stand in the run never narrows the interval."""

from collections.abc import Callable, Sequence

import numpy as np
import pytest
from scipy import stats

import forkline
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import DEFAULT_OPTIONS, LocalReduction, encode_records
from tests.pooling.means.builders import (
    flatten_evidence,
    get_half_width,
    list_ids,
    summarize_private_scores,
    summarize_shard,
)
from tests.pooling.means.coverage import MIN_COVERAGE, draw_mixed_forks, measure_mean_coverage

Scores = dict[str, float]
Generator = np.random.Generator

SEED_COUNT = 40


def build_record(worker_id: str, scores: Scores, lineage: Sequence[str]) -> forkline.Record:
    return forkline.Record.from_scores(
        [*scores.values()], [*scores], worker_id=worker_id, lineage=lineage
    )


def draw_run(rng: Generator) -> tuple[list[Scores], list[forkline.Record]]:
    """Return forks with effects. Their workers have private tests, and may share a common core."""
    fork_count, fork_size, test_count = rng.integers(3, 9), rng.integers(1, 6), rng.integers(12, 40)
    core, effects = rng.normal(size=rng.choice([0, 0, 30])), rng.normal(0, 0.4, fork_count)
    is_pass_fail, root = rng.random() < 0.5, ["root"][: rng.integers(2)]
    shards, records = [], []
    for worker in range(fork_count * fork_size):
        tests = [
            *(f"c{i}" for i in range(len(core))),
            *(f"{worker}/{i}" for i in range(test_count)),
        ]
        values = np.r_[core, rng.normal(size=test_count)] + effects[worker // fork_size]
        values = (values > 0).astype(float) if is_pass_fail else values
        shards.append(dict(zip(tests, values.tolist(), strict=True)))
        records.append(build_record(f"w{worker}", shards[-1], [*root, f"f{worker // fork_size}"]))
    return shards, records


def merge_shards(shards: Sequence[Scores]) -> Scores:
    return {test: score for shard in shards for test, score in shard.items()}


def split_shard(rng: Generator, shard: Scores, part_count: int) -> list[Scores]:
    parts = np.array_split(rng.permutation([*shard]), part_count)
    return [{str(test): shard[test] for test in part} for part in parts]


def shift_shards(shards: Sequence[Scores]) -> list[Scores]:
    """Return shards with the same common tests and size, whose private tests start 5 earlier."""
    core = {test: score for test, score in shards[0].items() if test in shards[1]}
    items = [item for item in merge_shards(shards).items() if item[0] not in core]
    size = len(shards[0]) - len(core)
    return [core | dict(items[max(0, i) : i + size]) for i in range(-5, len(items), size)]


COPIERS: dict[str, Callable[[Generator, list[Scores]], list[Scores]]] = {
    "whole": lambda _, shards: shards,
    "partial": lambda rng, shards: [split_shard(rng, shard, 2)[0] for shard in shards],
    "split": lambda rng, shards: [part for shard in shards for part in split_shard(rng, shard, 3)],
    "merged": lambda _, shards: [merge_shards(shards[start::2]) for start in range(2)],
    "resharded": lambda rng, shards: split_shard(rng, merge_shards(shards), len(shards)),
    "shifted": lambda _, shards: shift_shards(shards),
    "scattered": lambda rng, shards: split_shard(rng, merge_shards(shards), len(shards) + 1),
}
LINEAGES: list[Callable[[Generator], list[str]]] = [
    lambda _: [],
    lambda _: ["root", "retry"],
    lambda _: ["root", "f0"],
    lambda _: ["elsewhere"],
    lambda rng: ["root", f"f{rng.integers(3)}"],
    lambda rng: ["root", f"new{rng.integers(50)}"],
]


def draw_copies(rng: Generator, shards: list[Scores], kinds: list[str]) -> list[forkline.Record]:
    copies = [copy for kind in kinds for copy in COPIERS[kind](rng, shards)]
    indexes = rng.permutation(len(copies))[: rng.choice([1, len(copies) // 2, len(copies)])]
    draw_lineage, prefix = LINEAGES[rng.integers(len(LINEAGES))], rng.choice(["copy", "x"])
    return [build_record(f"{prefix}{i}", copies[i], draw_lineage(rng)) for i in indexes]


def assert_no_narrower(result: forkline.Result, expected: forkline.Result, seed: int) -> None:
    # A margin ends at the bound of the range.
    if result.score_model == "unbounded" or 0 < result.interval.lower < result.interval.upper < 1:
        assert get_half_width(result) >= get_half_width(expected) * (1 - 1e-6), f"{seed=}"


@pytest.mark.parametrize("kinds", [*COPIERS, " ".join(COPIERS)])
def test_copies_never_narrow_the_interval(kinds: str) -> None:
    for seed in range(SEED_COUNT):
        rng = np.random.default_rng(seed)
        shards, records = draw_run(rng)

        result = forkline.pool(records + draw_copies(rng, shards, kinds.split()))

        assert_no_narrower(result, forkline.pool(records), seed)


def place_copies(
    rng: Generator, records: list[forkline.Record], copies: list[Scores]
) -> list[forkline.Record]:
    """Give each copy the lineage of a random worker, and its ID or one that sorts beside it."""
    suffix, workers = rng.choice(["", "-{}"]), rng.integers(len(records), size=len(copies))
    return [
        build_record(records[w].worker_id + suffix.format(i), copy, records[w].lineage)
        for i, (w, copy) in enumerate(zip(workers, copies, strict=True))
    ]


@pytest.mark.parametrize(
    "kinds",
    [*(kind for kind in COPIERS if kind != "whole"), "resharded resharded", "partial resharded"],
)
def test_copies_among_the_originals_never_narrow_the_interval(kinds: str) -> None:
    for seed in range(SEED_COUNT):
        rng = np.random.default_rng(seed)
        shards, records = draw_run(rng)
        copies = [copy for kind in kinds.split() for copy in COPIERS[kind](rng, shards)]

        result = forkline.pool(records + place_copies(rng, records, copies))

        assert_no_narrower(result, forkline.pool(records), seed)


def test_clones_that_cannot_be_told_from_their_originals_leave_the_median_width() -> None:
    ratios = []
    for seed in range(SEED_COUNT):
        rng = np.random.default_rng(seed)
        shards, records = draw_run(rng)
        result = forkline.pool(records + place_copies(rng, records, shards))
        ratios.append(get_half_width(result) / get_half_width(forkline.pool(records)))

    assert np.median(ratios) >= 0.95


def test_few_possible_copies_in_a_large_run_change_no_statistic() -> None:
    rng = np.random.default_rng(0)
    shards = [{f"{w}/{i}": rng.normal() for i in range(4)} for w in range(1000)]
    records = [
        build_record(f"w{w}", shard, ["root", f"f{w % 3}"]) for w, shard in enumerate(shards)
    ]
    copies = [build_record(f"c{i}", split_shard(rng, shards[i], 2)[0], ["root"]) for i in range(2)]

    result, expected = forkline.pool(records + copies), forkline.pool(records)

    assert (result.estimate, result.interval) == (expected.estimate, expected.interval)


@pytest.mark.parametrize("seed", range(6))
def test_result_with_copies_is_the_same_for_any_order_and_partition_count(seed: int) -> None:
    rng = np.random.default_rng(seed)
    shards, records = draw_run(rng)
    records += draw_copies(rng, shards, [*COPIERS])

    reduction = LocalReduction(encode_records(records[::-1]), partition_count=3)

    result = reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS))
    assert result == forkline.pool(records)


def test_clones_of_replicates_on_one_test_set_never_narrow_the_interval() -> None:
    rng = np.random.default_rng(0)
    rows = (
        rng.normal(size=50)
        + rng.normal(0, 0.3, (24, 50))
        + np.repeat(rng.normal(size=(6, 1)), 4, 0)
    )
    shards = [{f"t{test}": score for test, score in enumerate(row.tolist())} for row in rows]
    records = [
        build_record(f"w{i}", shard, ["root", f"f{i // 4}"]) for i, shard in enumerate(shards)
    ]
    clones = [build_record(f"c{i}", shard, ["root", "retry"]) for i, shard in enumerate(shards)]

    assert get_half_width(forkline.pool(records + clones)) == pytest.approx(
        get_half_width(forkline.pool(records))
    )


@pytest.mark.parametrize("concentration", [0.005, 1])
@pytest.mark.parametrize(("shard_count", "test_count"), [(300, 1), (40, 20), (1, 200)])
def test_chance_ties_neither_bias_the_estimate_nor_look_like_fork_effects(
    shard_count: int, test_count: int, concentration: float
) -> None:
    rng = np.random.default_rng(0)
    rates = rng.beta(1.8 * concentration, 0.4 * concentration, (shard_count, test_count))
    passes = (rng.random((8, shard_count, test_count)) < rates).astype(float)
    records = [
        build_record(f"w{fork}-{shard}", scores, ["root", f"f{fork}"])
        for fork, shard in np.ndindex(8, shard_count)
        for scores in [
            {f"{shard}/{test}": x for test, x in enumerate(passes[fork, shard].tolist())}
        ]
    ]

    result = forkline.pool(records)

    assert result.estimate == pytest.approx(passes.mean())
    assert get_half_width(result) < 1.3 * 1.96 * stats.sem(passes[0].ravel())


def test_few_reruns_that_contradict_a_large_run_are_not_left_out():
    def build_shard(worker_id: str, shard: int, score: float, count: int) -> forkline.Record:
        return build_record(worker_id, {f"{shard}/{i}": score for i in range(count)}, ["root"])

    passing = [build_shard(f"w{n}", n, 1.0, 20) for n in range(1000)]
    failing = [build_shard(f"rerun{n}", n, 0.0, 10) for n in range(2)]
    before, after = forkline.pool(passing), forkline.pool(passing + failing)
    assert after.estimate < before.estimate
    assert after.interval.lower < before.interval.lower


@pytest.mark.parametrize("counts", [(3, 3), (6, 5)])
def test_clones_of_differing_replicates_in_most_forks_keep_the_coverage(
    counts: tuple[int, int],
) -> None:
    assert measure_mean_coverage(lambda rng: draw_mixed_forks(rng, *counts), 0.5) >= MIN_COVERAGE


@pytest.mark.parametrize("test_count", [10, 5], ids=["whole", "part"])
@pytest.mark.parametrize(("original_log_count", "copy_log_count"), [(0, 1), (1, 1), (10, 10)])
def test_copies_with_a_flat_list_do_not_narrow(test_count, original_log_count, copy_log_count):
    def build_attempt(name, index, scores, fork, log_count):
        evidence = {"observation": list_ids(f"log-{name}", log_count), "base_model": ["model"]}
        record = summarize_private_scores(index, scores, ["root", fork], **evidence)
        return flatten_evidence(record) | {"worker_id": name}

    rows = np.random.default_rng(0).normal(np.arange(128)[:, None] % 2, 1, (128, 10))
    records = [
        build_attempt(f"w{i}", i, row, f"f{i % 2}", original_log_count)
        for i, row in enumerate(rows)
    ]
    copies = [
        build_attempt(f"c{i}", i, rows[i, :test_count], f"new-{i}", copy_log_count)
        for i in range(0, 128, 9)
    ]

    result = forkline.pool(records + copies)

    assert get_half_width(result) >= 0.999 * get_half_width(forkline.pool(records))
    reduction = LocalReduction(encode_records(copies + records), partition_count=3)
    assert reduction.run_rounds(compute_result(reduction.columns, DEFAULT_OPTIONS)) == result


def test_common_id_of_one_test_workers_is_not_their_test():
    records = [
        flatten_evidence(summarize_private_scores(index, np.ones(1), [], base_model=["model"]))
        for index in range(1000)
    ]

    # The common half of their IDs leaves two independent samples, and copies would leave one.
    assert forkline.pool(records).interval.lower == pytest.approx(0.025 ** (1 / 2), abs=0.01)


def measure_clones_in_other_forks(fork_count: int, share: float) -> float:
    """Return the lowest width with clones of `share` of the pass rates over that without."""
    rng, ratios = np.random.default_rng(0), []
    for _ in range(25):
        means = rng.normal(0, 0.6, (fork_count, 1, 1)) + rng.normal(0, 0.7, (5, 30))
        records, clones = [], []
        for fork, rows in enumerate(rng.normal(means, 0.7) > 0):
            for shard, row in enumerate(rows):
                name, other = f"{fork}-{shard}", (fork + rng.integers(1, fork_count)) % fork_count
                records.append(summarize_shard(shard, row, worker_id=name, lineage=[f"f{fork}"]))
                clone = summarize_shard(shard, row, worker_id=f"c{name}", lineage=[f"f{other}"])
                clones += [clone] * (rng.random() < share)
        before, after = (get_half_width(forkline.pool(x)) for x in (records, records + clones))
        ratios.append(after / before)
    return min(ratios)


@pytest.mark.parametrize("fork_count", [8, 12])
def test_one_clone_of_each_replicate_in_another_fork_keeps_the_width(fork_count: int) -> None:
    assert measure_clones_in_other_forks(fork_count, 1.0) > 0.85
