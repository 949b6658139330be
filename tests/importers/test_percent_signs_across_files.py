"""`48%` in one table and `52` in another are neither pooled nor compared."""

import pytest

from forkline import ConflictError, compare
from forkline.importers import FileSet, ImportOptions, read_records


def write_table(path, id_prefix, format_score):
    rows = (f"{id_prefix}{index},{format_score(30 + index * 7 % 41)}\n" for index in range(50))
    path.write_text("id,score\n" + "".join(rows))
    return path


@pytest.mark.parametrize("id_prefix", ["a", "b"])
def test_percentages_with_and_without_their_sign_are_refused(tmp_path, id_prefix):
    signed = write_table(tmp_path / "signed.csv", "a", "{}%".format)
    plain = write_table(tmp_path / "plain.csv", id_prefix, str)
    with pytest.raises(ConflictError, match=r"signed\.csv has percentages.* and .*plain\.csv"):
        FileSet([plain, signed], ImportOptions(repeat_columns=[":file"]))
    comparison = compare(read_records(plain), read_records(signed))
    assert comparison.verdict == "inconclusive"
    assert "percent sign" in comparison.verdict_reason


@pytest.mark.parametrize("format_score", ["{}%".format, "{}0%".format, "0.{}".format])
def test_tables_on_one_scale_are_pooled(tmp_path, format_score):
    signed = write_table(tmp_path / "signed.csv", "a", "{}%".format)
    with FileSet([signed, write_table(tmp_path / "other.csv", "b", format_score)]) as files:
        assert len(list(files.iterate_records())) == 2
