"""Both sides of the benchmark of tables compute the same estimate."""

import pytest

from benchmarks import score_tables


@pytest.mark.parametrize("layout", sorted(set(score_tables.LAYOUTS) - {"worker-trials"}))
def test_forkline_and_duckdb_agree(layout, tmp_path):
    score_tables.write_table(layout, 4000, path := tmp_path / "scores.parquet")
    expected = score_tables.prepare_duckdb(layout, path)()
    assert score_tables.prepare_forkline(layout, path)() == pytest.approx(expected, rel=1e-12)
