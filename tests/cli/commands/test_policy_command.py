"""`forkline gate` on two models of one table, and on runs."""

import os

import pytest

POLICY = """
[[check]]
name = "headline | <b>"
stratify_by = "domain"
at_least = 0.1

[[check]]
name = "reliability"
pass_hat_k = 2
at_least = 0

[[check]]
name = "cost"
metric = "cost"
at_most = %s
"""


@pytest.fixture
def table(tmp_path):
    rows = [
        f"{model},t{test},{trial},{'ab'[test < 30]},{int(test % 10 < passes)},{cost + test % 7 / 9}"
        for model, passes, cost in [("new", 8, 3), ("old", 4, 2)]
        for test in range(100)
        for trial in range(2)
    ]
    (path := tmp_path / "all.csv").write_text(
        "\n".join(["model,id,trial,domain,score,cost", *rows])
    )
    return path


@pytest.mark.parametrize(("max_cost", "exit_code", "decision"), [(2, 0, "pass"), (0.2, 1, "fail")])
def test_two_models_of_one_table_are_the_sides(run_command, table, max_cost, exit_code, decision):
    (policy := table.with_name("policy.toml")).write_text(POLICY % max_cost, "utf-8-sig")
    sides = table, table, "--where-a", "model=new", "--where-b", "model=old"
    report = run_command("gate", policy, *sides, "--json", exit_code=exit_code).parse_json()
    assert [item["decision"] for item in report["checks"]] == ["pass", "pass", decision]
    text = run_command("gate", policy, *sides, exit_code=exit_code).stdout
    assert text.endswith(f"\n{decision.upper()}\n")
    assert run_command("compare", *sides, "--json").parse_json()["difference"] == pytest.approx(0.4)


def test_slice_is_no_side(run_command, table):
    arguments = table, table, "--where", "model=new", "--where-a", "domain=a"
    assert "selects no model" in run_command("compare", *arguments, exit_code=2).stderr


def test_markdown_links_to_the_runs(run_on_cluster, cluster, table, run_id):
    (policy := table.with_name("policy.toml")).write_text(POLICY % 2)
    for model in "new", "old":
        options = f"--where=model={model}", "--score-column=score", "--score-column=cost"
        run_on_cluster("runs", "submit", f"{run_id}-{model}", table, *options, "--create", "--seal")
    text = run_on_cluster("gate", policy, f"{run_id}-new", f"{run_id}-old", "--markdown").stdout
    assert f"{cluster.urls[0]}/#/runs/{run_id}-old" in text
    assert r"| `headline \| <b>` | PASS |" in text
    outcome = run_on_cluster("gate", policy, f"{run_id}-new", "absent", exit_code=4)
    assert "absent" in outcome.stderr


def test_check_of_a_pass_rate_does_not_show_the_mean_as_that_rate(run_command, table):
    arguments = table, "--where", "model=new", "--pass-hat-k", 2, "--at-least", 0.1
    first_line = run_command("check", *arguments).stdout.splitlines()[0]
    assert first_line.endswith("is at least 0.1.")


@pytest.mark.parametrize("stdin_role", ["candidate", "roster"])
def test_every_check_reads_standard_input_and_pipes(run_command, tmp_path, stdin_role):
    rows = "".join(f"w,t{n},{int(n > 0)}\n" for n in range(50))
    contents = {"candidate": f"worker,id,score\n{rows}".encode(), "roster": b"w\n"}
    policy = tmp_path / "policy.toml"
    policy.write_text("".join(f'[[check]]\nname = "c{n}"\nat_least = 0.{n}\n' for n in (1, 2)))
    stdin = contents.pop(stdin_role)
    [(pipe_role, content)], (reader, writer) = contents.items(), os.pipe()
    with open(writer, "wb") as file:
        file.write(content)
    with open(reader, "rb"):
        names = {stdin_role: "-", pipe_role: f"/dev/fd/{reader}"}
        outcome = run_command(
            "gate", policy, names["candidate"], "--roster", names["roster"], "--json", stdin=stdin
        )
    assert [x["result"]["estimate"] for x in outcome.parse_json()["checks"]] == [0.98, 0.98]
