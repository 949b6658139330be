"""The import drops the rows outside `--where`, which can show what the slice omits."""

import pytest

from forkline.cli import main
from tests.cli.test_filled_runs import build_replicates
from tests.cli.test_suite_omissions import write_table
from tests.importers.test_table_slice_repeats import WHERE, build_rows, pool_tables
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

__all__ = ["pool_tables"]


@xfail_with_trigger("workers with under half of a table's slice count as its shards")
def test_workers_that_omit_most_of_a_slice_gain_nothing(tmp_path, has_trigger):
    pass_count = 4 if has_trigger else 6
    records = [
        {
            "worker_id": f"s{seed}",
            "scores": {
                f"t{n}": 1 for n in range(400) if n % 2 or (n // 2 + seed) % 10 < pass_count
            },
        }
        for seed in range(10)
    ]
    candidate = write_table(tmp_path / "a.csv", records)
    baseline = write_table(tmp_path / "b.csv", build_replicates(4))
    options = ["--at-least=0", "--where=lang=go", "--branch-depth=0"]
    with pytest.raises(SystemExit) as raised:
        main(["compare", str(candidate), str(baseline), *options])
    assert raised.value.code in (0, 3)
    assert_correct(raised.value.code == 3, raised.value.code)


@xfail_with_trigger("only the other tests of the same file set the expected repeats")
def test_slice_lacks_the_repeats_of_another_file(pool_tables, has_trigger):
    selected, other = build_rows("go", [2] * 5), build_rows("c", [4] * 5)
    other += build_rows("go", [2], test_id="last")
    tables = [selected, other] if has_trigger else [selected + other]
    missing = pool_tables(tables, where=WHERE).missing_scores
    assert_correct(missing and missing.count == 12, missing)
