"""An unset or repeated variable in a script must not change what a gate decides on."""

import pytest

import forkline

PASSING = [{"worker_id": "w", "scores": {f"t{index}": index % 20 > 0 for index in range(400)}}]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["check", "", "--at-least", 0.8], "an argument must not be empty"),
        (["compare", "", "./records.jsonl", "--at-least", -0.1], "an argument must not be empty"),
        (["pool", ""], "an argument must not be empty"),
        (["rank", " ", "./records.jsonl"], "an argument must not be empty"),
        (["runs", "submit", "r1", ""], "an argument must not be empty"),
        (["check", ".", "--at-least", 0.8, "--roster", ""], "the value of --roster must not"),
        (["check", ".", "--at-least", 0.8, "--roster="], "the value of --roster must not"),
        (["check", ".", "--at-least", 0.99, "--at-least=0.8"], "--at-least is both '0.99' and"),
        (["check", ".", "--at-least", 0.8, "--token", "--at-most=0.9"], "--token needs a value"),
        (["check", ".", "--at-least", 0.8, "--token", "--distribution-free"], "--token needs a"),
    ],
)
def test_empty_or_contradictory_argument_is_an_error(
    run_command, write_records, arguments, message
):
    write_records(PASSING)
    assert message in run_command(*arguments, exit_code=2).stderr


def test_equal_values_and_settings_may_be_repeated(run_command, write_records):
    write_records(PASSING)
    run_command("check", ".", "--at-least", 0.8, "--at-least", 0.8, "--timeout", 1, "--timeout", 2)


@pytest.mark.parametrize(
    "read", [forkline.read_records, lambda path: forkline.read_runs(path, "m")]
)
def test_library_refuses_an_empty_path(write_records, monkeypatch, read):
    monkeypatch.chdir(write_records(PASSING).parent)
    with pytest.raises(forkline.InvalidRequestError, match="path must not be empty"):
        list(read(""))


def test_empty_name_selects_the_index_column(run_command, write_records):
    rows = "".join(f"t{index},{index % 2}\n" for index in range(40))
    (path := write_records(PASSING).with_name("scores.csv")).write_text(f",score\n{rows}")
    assert "Estimate      0.500 " in run_command("pool", path, "--test-column", "").stdout
