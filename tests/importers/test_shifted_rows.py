"""An unquoted delimiter is an error, also if it shifts only empty cells past the header."""

import pytest

from forkline import InvalidRecordError, pool
from forkline.importers import read_records


def pool_lines(directory, lines):
    (directory / "a.csv").write_text("\n".join(lines) + "\n")
    return pool(read_records(directory / "a.csv"))


@pytest.mark.parametrize("index", [0, 2])
@pytest.mark.parametrize(
    ("header_end", "row_end"),
    [(",error", ","), (",error,note", ",,"), (",", ","), (",error", ",,")],
)
def test_row_that_an_unquoted_delimiter_shifts_is_refused(tmp_path, header_end, row_end, index):
    def pool_answer(answer):
        rows = [f"q{item},{answer if item == index else item},1{row_end}" for item in range(3)]
        return pool_lines(tmp_path, [f"id,answer,correct{header_end}", *rows])

    assert pool_answer('"1,000"').estimate == 1
    with pytest.raises(InvalidRecordError, match=f"line {index + 2}: the header has"):
        pool_answer("1,000")


@pytest.mark.parametrize(
    "lines",
    [
        ["id,score", "a,1", "b,0,,", "c,1,", "d,0"],
        ["id,score,error", "a,1,,,", "b,0,timeout,,"],
        ["id,score,,", "a,1", "b,0,,"],
    ],
)
def test_padded_rows_are_read(tmp_path, lines):
    assert pool_lines(tmp_path, lines).estimate == 0.5
