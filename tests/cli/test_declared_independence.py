"""`--cluster-by none` and `--noise-share` select the narrower reading of ambiguous input."""

import pytest


def test_plan_allows_for_noise_that_one_attempt_cannot_show(run_command, write_records):
    path = write_records([{"worker_id": "w", "scores": {f"t{n}": n % 2 for n in range(1000)}}])

    def plan_test_count(*options):
        arguments = "plan", path, "--difference", 0.02, "--correlation", 0.8, "--json", *options
        return run_command(*arguments).parse_json()["sizes"][0]["test_count"]

    # Coin tosses need 2 * 0.25 * (1.96 + 0.84)^2 / 0.02^2 = 9,811 tests at any correlation.
    assert plan_test_count() == pytest.approx(9811, rel=0.03)
    assert plan_test_count("--noise-share", 0) == pytest.approx(0.2 * 9811, rel=0.15)


def test_cluster_by_none_removes_the_width_of_a_tag(run_command, tmp_path):
    rows = [f"t{n},subject{n % 20},{int(n % 20 < 12)}" for n in range(1000)]
    (path := tmp_path / "scores.csv").write_text("\n".join(["test_id,subject,score", *rows]))

    default, declared = (
        run_command("pool", path, "--json", *options).parse_json()
        for options in ([], ["--cluster-by", "none"])
    )

    assert default["interval"]["lower"] < 0.4
    assert declared["interval"] == declared["floor_interval"]
