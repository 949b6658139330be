"""The number in a table's score cell."""

import math
import re
from collections.abc import Collection, Mapping

from forkline.errors import InvalidRecordError
from forkline.importers.model.imported_log import BOOLEAN_WORDS, convert_score
from forkline.records.validation import build_field_error

_WORDS: dict[str, float] = {
    **BOOLEAN_WORDS,
    **dict.fromkeys(("pass", "passed", "correct", "success", "resolved", "c", "y"), 1.0),
    **dict.fromkeys(("fail", "failed", "incorrect", "failure", "unresolved", "i", "n"), 0.0),
    **dict.fromkeys(("na", "n/a", "#n/a", "<na>", "null", "none", "-"), math.nan),
}
_COMMA_NUMBER = re.compile(r"[-+]?\d+,\d+([eE][-+]?\d+)?")
_THOUSANDS_NUMBER = re.compile(r"[-+]?[1-9]\d{0,2},\d{3}")
_THOUSANDS_POINT = re.compile(r"[-+]?[1-9]\d{0,2}\.\d{3}")


def parse_score(cell: object, column: str, score_values: Mapping[str, float | None]) -> float:
    """Return the number in a cell, or NaN if the cell is empty."""
    # A bool is a word in Parquet as it is in CSV.
    number = convert_score(str(cell) if isinstance(cell, bool) else cell, score_values, _WORDS)
    if number is None and isinstance(cell, str):
        text = cell.removesuffix("%").strip().replace("\N{MINUS SIGN}", "-")
        if _THOUSANDS_NUMBER.fullmatch(text):
            raise InvalidRecordError(
                f"{column} {cell!r} has a decimal comma or a thousands separator; "
                "save the table with decimal points and without thousands separators"
            )
        if _COMMA_NUMBER.fullmatch(text):
            text = text.replace(",", ".")
        is_percentage = cell.endswith("%")
        number = convert_score(text, {} if is_percentage else score_values, {})
        if number is not None and is_percentage:
            number /= 100
    if number is None:
        requirement = "a finite number, or a label with a --score-value LABEL=NUMBER"
        raise build_field_error(column, requirement, cell)
    return number


def is_score(cell: object, score_values: Mapping[str, float | None]) -> bool:
    """Return whether `parse_score` accepts `cell`."""
    try:
        parse_score(cell, "", score_values)
    except InvalidRecordError:
        return False
    return True


def is_missing_score(cell: object, score_values: Mapping[str, float | None]) -> bool:
    """Return whether `cell` is empty, or a word that stands for no score."""
    return is_score(cell, score_values) and math.isnan(parse_score(cell, "", score_values))


def check_decimal_marks(cells: Collection[object], column: str) -> None:
    """Refuse a number such as 2.100 in a column whose other cells have decimal commas."""
    texts = (cell.removesuffix("%").strip() for cell in cells if type(cell) is str and "," in cell)
    comma_text = min(filter(_COMMA_NUMBER.fullmatch, texts), default=None)
    texts = (cell.removesuffix("%").strip() for cell in cells if type(cell) is str)
    if comma_text and (text := min(filter(_THOUSANDS_POINT.fullmatch, texts), default=None)):
        raise InvalidRecordError(
            f"{column} {text!r} may have a thousands separator, because {comma_text!r} has a "
            "decimal comma; save the table with decimal points and without thousands separators"
        )
