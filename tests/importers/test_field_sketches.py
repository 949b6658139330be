"""A gate finds a field that groups the tests of several submissions, and that they omit."""

import random

import pytest

from forkline.importers.model.field_sketches import build_sketch, list_lost_tags
from tests.known_issues.commands import PASSED, REFUSED, try_command, try_on_cluster

__all__ = ["try_command", "try_on_cluster"]


def sketch_shards(values, shard_count, seed):
    pairs = [(f"{seed}/test-{index}", f"{seed}/{value}") for index, value in enumerate(values)]
    random.Random(seed).shuffle(pairs)
    return [build_sketch("repo", dict(pairs[x::shard_count]), False) for x in range(shard_count)]


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize(("group_size", "shard_count"), [(2, 2), (2, 30), (4, 4), (10, 50)])
def test_groups_across_shards_are_found(seed, group_size, shard_count):
    sketches = sketch_shards([index // group_size for index in range(600)], shard_count, seed)
    assert list_lost_tags(sketches) == ["repo"]


@pytest.mark.parametrize("seed", range(20))
def test_rarely_equal_values_and_replicates_are_no_groups(seed):
    rng = random.Random(seed)
    assert not list_lost_tags(sketch_shards([rng.randrange(2000) for _ in range(600)], 4, seed))
    assert not list_lost_tags(3 * sketch_shards([index * 6 // 11 for index in range(600)], 1, seed))


def test_tables_are_refused_until_they_are_submitted_together(try_on_cluster, run_id, tmp_path):
    paths = [tmp_path / f"shard-{shard}.csv" for shard in range(4)]
    for shard, path in enumerate(paths):
        rows = [f"q{shard}-{index},p{index},{int(index % 10 < 7)}" for index in range(50)]
        path.write_text("\n".join(["test_id,passage,score", *rows]))
    expected = try_on_cluster("pool", *paths, "--json").parse_json()["interval"]
    for run, batches in (run_id, []), (f"{run_id}-2", [paths]):
        try_on_cluster("runs", "create", run, "--branch-depth=0")
        for batch in [*([path] for path in paths), *batches]:
            assert try_on_cluster("runs", "submit", run, *batch).exit_code == PASSED
        try_on_cluster("runs", "seal", run)
    outcome = try_on_cluster("check", run_id, "--at-least=0")
    assert (outcome.exit_code, "field passage" in outcome.stderr) == (REFUSED, True)
    assert try_on_cluster("check", run_id, "--at-least=0", "--cluster-by=none").exit_code == PASSED
    try_on_cluster("runs", "export", run_id, "--output", "run.csv")
    assert (
        try_on_cluster("check", "run.csv", "--at-least=0", "--branch-depth=0").exit_code == REFUSED
    )
    outcome = try_on_cluster("check", f"{run_id}-2", "--at-least=0", "--json")
    assert outcome.parse_json()["result"]["interval"] == expected
