"""A gate finds a field that groups the tests of several submissions, and that they omit."""

import random

import pytest

import forkline
from forkline.importers.model.field_sketches import build_sketch, list_lost_tags
from tests.importers.inspect_logs import make_sample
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


@pytest.fixture
def write_tables(tmp_path):
    """A function that writes a table for each list of rows, and returns the paths."""

    def write(header, tables):
        paths = [tmp_path / f"table-{index}.csv" for index in range(len(tables))]
        for path, rows in zip(paths, tables, strict=True):
            path.write_text("\n".join([header, *rows]))
        return paths

    return write


@pytest.fixture
def gate_submissions(try_on_cluster, run_id):
    """A function that submits each list of paths in one command, and returns the gate's code."""

    def gate(submissions, *run_options):
        try_on_cluster("runs", "create", run_id, "--branch-depth=0", *run_options)
        for paths in submissions:
            assert try_on_cluster("runs", "submit", run_id, *paths).exit_code == PASSED
        assert try_on_cluster("runs", "seal", run_id).exit_code == PASSED
        outcome = try_on_cluster("check", run_id, "--at-least=0")
        assert outcome.exit_code == PASSED or "groups tests" in outcome.stderr, outcome
        return outcome.exit_code

    return gate


def test_one_submission_loses_no_tag(write_log, gate_submissions):
    for size in 25, 30:
        samples = [make_sample([n % 2], f"{size} {n}", index=n) for n in range(size)]
        write_log(samples, name=f"task-{size}")
    assert gate_submissions([["logs/"]]) == PASSED


@pytest.mark.parametrize(
    ("prefix", "run_options", "expected_code"),
    [("", ["--cluster-by=repo"], PASSED), ("p", ["--cluster-by=repo"], REFUSED), ("", [], REFUSED)],
)
def test_numbers_are_measurements_beside_declared_clusters(
    write_tables, gate_submissions, try_on_cluster, run_id, prefix, run_options, expected_code
):
    tables = [[f"q{x}-{n},r{x}-{n % 5},{prefix}{n},{n % 2}" for n in range(30)] for x in range(3)]
    paths = write_tables("test_id,repo,length,score", tables)
    assert gate_submissions([[path] for path in paths], *run_options) == expected_code
    try_on_cluster("runs", "export", run_id, "--output", "run.csv")
    outcome = try_on_cluster("check", "run.csv", "--at-least=0", "--branch-depth=0", *run_options)
    assert outcome.exit_code == expected_code, outcome


@pytest.mark.parametrize(
    ("name", "prefix", "value_count", "expected_code"),
    [
        ("repo", "r", 20, REFUSED),
        ("repo", "r", 2, PASSED),
        ("repo", "", 20, REFUSED),
        ("answer_id", "", 20, REFUSED),
        ("numSteps", "", 20, PASSED),
        ("wall_s", "", 20, PASSED),
        ("created_at", "17000000", 20, PASSED),
        ("entropy", "1.5", 20, PASSED),
    ],
)
def test_field_of_single_test_tables_is_found(
    write_tables, gate_submissions, name, prefix, value_count, expected_code
):
    tables = [[f"case-{n},{prefix}{n % value_count},{n % 2}"] for n in range(40)]
    paths = write_tables(f"test_id,{name},score", tables)
    assert gate_submissions([[path] for path in paths]) == expected_code


def test_numbered_clusters_beside_declared_ones_are_found(write_tables, gate_submissions):
    tables = [[f"q{x}-{n},r{x}-{n % 5},{n},{n % 2}" for n in range(30)] for x in range(3)]
    paths = write_tables("test_id,repo,passage,score", tables)
    assert gate_submissions([[path] for path in paths], "--cluster-by=repo") == REFUSED


@pytest.mark.parametrize(("offset", "expected_names"), [(0, ["depth"]), (1, [])])
def test_field_in_which_the_attempts_at_a_test_differ_is_no_lost_tag(offset, expected_names):
    sketches = [
        build_sketch("depth", {f"case-{test}": str(test % 25 + offset * trial)}, False)
        for test in range(100)
        for trial in range(2)
    ]
    assert list_lost_tags(sketches) == expected_names


def test_single_test_has_a_sketch_of_its_ninth_field(write_tables):
    [path] = write_tables("test_id,a,b,c,d,e,f,g,h,repo,score", [["q,s,t,u,v,w,x,y,z,django,1"]])
    [record] = map(forkline.Record.from_stored, forkline.read_records(path))
    assert "repo" in [name for name, *_ in record.metadata["imported_from"]["field_sketches"]]


def test_field_of_shards_from_read_records_is_found(write_tables, client, run_id):
    tables = [[f"q{shard}-{n},p{n},{n % 2}" for n in range(30)] for shard in range(2)]
    client.create_run(run_id, branch_depth=0)
    for path in write_tables("test_id,passage,score", tables):
        client.submit_many(run_id, list(forkline.read_records(path)))
    client.seal(run_id)
    with pytest.raises(forkline.ConflictError, match="field passage"):
        client.evaluate_gate(run_id, at_least=0)


@pytest.mark.parametrize(("name", "column_count"), [("passage", 100), ("zone", 25)])
def test_field_of_a_wide_table_is_found(write_tables, gate_submissions, name, column_count):
    header = ",".join(["test_id", "score", name, *(f"c{x}" for x in range(column_count))])
    tables = [
        [
            ",".join([f"q{shard}-{n},{n % 2},p{n}", *[f"v{shard}-{n}"] * column_count])
            for n in range(40)
        ]
        for shard in range(2)
    ]
    assert gate_submissions([[path] for path in write_tables(header, tables)]) == REFUSED


def test_few_attempts_with_another_value_hide_no_lost_tag():
    cells = [(test, f"r{test % 25}") for test in range(100)] + [(0, "unknown"), (1, "unknown")]
    sketches = [build_sketch("repo", {f"case-{test}": text}, False) for test, text in cells]
    assert list_lost_tags(sketches) == ["repo"]


@pytest.mark.parametrize(
    ("name", "prefix", "expected_names"),
    [
        ("output_tokens", "", []),
        ("latencyMs", "", []),
        ("cost", "0.", []),
        ("token_id", "", ["token_id"]),
        ("cost", "tier-", ["cost"]),
        ("context_tokens", "", ["context_tokens"]),
        ("length", "", ["length"]),
        ("time_series", "", ["time_series"]),
        ("earnings_call", "", ["earnings_call"]),
        ("stepCount", "", []),
        ("tokens_output", "", []),
        ("token_usage", "", []),
    ],
)
def test_resource_usage_is_no_lost_tag(name, prefix, expected_names):
    sketches = [
        build_sketch(name, {f"case-{shard}-{n}": f"{prefix}{n}" for n in range(30)}, False)
        for shard in range(4)
    ]
    assert list_lost_tags(sketches) == expected_names
