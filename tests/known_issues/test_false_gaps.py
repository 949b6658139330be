"""Gates take some complete inputs for incomplete ones."""

import pytest

import forkline
from forkline.cli import main
from tests.cli.test_filled_runs import build_replicates
from tests.cli.test_suite_omissions import write_table
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a table's slice has no other tests, which count in a run's slice")
def test_complete_table_has_the_expected_worker_tests_of_its_run(tmp_path, has_trigger):
    path = write_table(tmp_path / "scores.csv", build_replicates(4))
    gate = ["check", str(path), "--at-least=0.5", "--branch-depth=0", "--expected-worker-tests=400"]
    with pytest.raises(SystemExit) as raised:
        main(gate + ["--where=lang=go"] * has_trigger)
    assert raised.value.code in (0, 3)
    assert_correct(raised.value.code == 0, raised.value.code)


@xfail_with_trigger("fewer samples and more observations by chance look like omitted failures")
def test_flat_means_with_unequal_tests_and_observations_are_compared(has_trigger):
    def build_side(pass_count, last_size, last_observations):
        shapes = [(40, []), *[(45, ["log"])] * 18, (last_size, last_observations)]
        return [
            forkline.Record.from_scores(
                [offset < pass_count for offset in range(size)],
                [*(f"t{(index * 10 + offset) % 200}" for offset in range(size)), *observations],
                worker_id=f"w{index}",
            )
            for index, (size, observations) in enumerate(shapes)
        ]

    better = build_side(38, 44, ["log"] if has_trigger else [])
    comparison = forkline.compare(better, build_side(10, 45, []))
    assert_correct(comparison.verdict == "a_higher", comparison.verdict_reason)
