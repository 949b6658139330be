"""`forkline plan`."""

import pytest

MEAN_ONLY = {
    "worker_id": "m",
    "estimate": 0.5,
    "precision": 40,
    "sample_count": 9,
    "evidence": ["e"],
}
RECORD = {"worker_id": "w", "scores": {f"t{n}": [n % 2, n % 3 > 0] for n in range(120)}}


def test_more_repeats_and_a_larger_difference_need_fewer_tests(run_command, write_records):
    path = write_records([RECORD])
    small, large = (
        run_command("plan", path, "--difference", difference, "--json").parse_json()["sizes"]
        for difference in (0.02, 0.04)
    )

    # Every attempt is a coin toss: 2 * 0.25 * (1.96 + 0.84)^2 / 0.02^2 = 9,811, and an allowance.
    assert small[0] == {
        "test_count": pytest.approx(9811, rel=0.03),
        "repeat_count": 1,
        "branch_count": None,
    }
    assert small[0]["test_count"] > small[1]["test_count"] > large[1]["test_count"]
    assert f"{small[0]['test_count']:,}" in run_command("plan", path, "--difference", 0.02).stdout


@pytest.mark.parametrize(
    ("record", "options", "message"),
    [
        (RECORD, ["--difference", "0"], "difference must be"),
        (RECORD, ["--difference", "1e-200"], "too small"),
        (RECORD, ["--difference", "0.1", "--power", "80"], "power must be"),
        (MEAN_ONLY, ["--difference", "0.1"], "every record has scores"),
    ],
)
def test_invalid_input_is_named(run_command, write_records, record, options, message):
    assert message in run_command("plan", write_records([record]), *options, exit_code=2).stderr
