"""The number in a table's score cell, and the rows whose number summarizes the other rows."""

import math
import re
from collections.abc import Iterable, Mapping, Sequence

from forkline.errors import InvalidRecordError
from forkline.importers.import_description import ScoreScale
from forkline.importers.imported_log import BOOLEAN_WORDS, convert_score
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
_SUMMARY_WORD = r"(sub|grand)?totals?|average|avg|mean|overall|summary"
SUMMARY_LABEL = re.compile(
    rf"\W*((\S+ ){{0,2}}({_SUMMARY_WORD})( \S+){{0,2}}|({_SUMMARY_WORD})_(score|accuracy|rate)"
    r"|\w+[ _]rate|sum|all|median|count|std|accuracy"
    r"|gesamt|\w*summe|mittelwert|(durch)?schnitt|moyenne|promedio|média|totale|gemiddelde"
    r"|итого|среднее|合计|总计|合計|平均)[\W_]*",
    re.IGNORECASE,
)
_DIGIT = re.compile(r"\d")
_MAX_SUMMARY_ROW_COUNT = 8  # at each end of a table, for rows without a known label
_MAX_UNUSUAL_SHARE = 0.2
_MIN_SUMMARIZED_ROW_COUNT = 5
_MIN_SUBTOTAL = 5
_MAX_CHANCE_OF_MEAN = 0.05
_HALF_CREDIT = 0.5  # a common score, which the mean of pass/fail rows often equals by chance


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


def check_decimal_marks(cells: Iterable[object], column: str) -> None:
    """Refuse a number such as 2.100 in a column whose other cells have decimal commas."""
    texts = {cell.removesuffix("%").strip() for cell in cells if type(cell) is str}
    comma_text = min(filter(_COMMA_NUMBER.fullmatch, texts), default=None)
    if comma_text and (text := min(filter(_THOUSANDS_POINT.fullmatch, texts), default=None)):
        raise InvalidRecordError(
            f"{column} {text!r} may have a thousands separator, because {comma_text!r} has a "
            "decimal comma; save the table with decimal points and without thousands separators"
        )


def find_score_scale(scores: Iterable[tuple[object, float]], column: str) -> ScoreScale | None:
    """Return the scale of one metric's cells. Refuse a number such as 52 beside one such as 48%."""
    percentages: dict[object, float] = {}
    plain_cell, percentage_count, fraction_count = None, 0, 0
    for cell, score in scores:
        if type(cell) is str and cell.endswith("%"):
            percentages[cell] = abs(score)
            percentage_count += 1
        elif 1 < abs(score) <= 100:
            plain_cell = cell
        elif 0 < abs(score) <= 1:
            fraction_count += 1
    if plain_cell is not None and percentages and max(percentages.values()) <= 1:
        raise InvalidRecordError(
            f"{column} {plain_cell!r} may be a percentage, as {next(iter(percentages))!r} is; "
            "write all scores with a percent sign or all without"
        )
    if percentage_count > fraction_count:
        return "percentages" if max(percentages.values()) <= 1 else None
    return None if plain_cell is None else "points"


def _find_subtotal_row(scores: list[float]) -> int | None:
    """Return the first row that is not pass/fail, if each such row aggregates the rows above it."""
    indexes = [
        index for index, item in enumerate(scores) if item not in (0, 1) and not math.isnan(item)
    ]
    for start, index in zip([-1, *indexes], indexes, strict=False):
        block = [item for item in scores[start + 1 : index] if not math.isnan(item)]
        # Among small counts, a 2 or 3 often equals the sum of a few rows above it.
        if len(block) < 2 * _MIN_SUMMARIZED_ROW_COUNT or 1 < scores[index] < _MIN_SUBTOTAL:
            return None
        aggregates = (sum(block), sum(block) / len(block), 100 * sum(block) / len(block))
        tolerance = 0.051 if scores[index] > 1 else 0.0051
        if not any(abs(scores[index] - item) < tolerance for item in aggregates):
            return None
    return indexes[0] if any(scores[index] != _HALF_CREDIT for index in indexes) else None


def _compute_rounding_tolerance(score: float) -> float:
    return 0.51 * 10.0 ** -len(repr(score).partition(".")[2].rstrip("0"))


def _find_graded_subtotal_row(scores: list[float], unusual_indexes: set[int]) -> int | None:
    """Return a row that is the sum or mean of all rows above it, or of all other rows."""
    present = [(index, item) for index, item in enumerate(scores) if not math.isnan(item)]
    grand_total = sum(item for _, item in present)
    total, lowest, highest, has_fractions = 0.0, math.inf, -math.inf, False
    for count, (index, score) in enumerate(present):
        if count >= _MIN_SUMMARIZED_ROW_COUNT:
            is_outlier = lowest >= 0 and 0 < 2 * highest < score
            if index in unusual_indexes:
                tolerance, rest = _compute_rounding_tolerance(score), grand_total - score
                is_sum = min(abs(score - total), abs(score - rest)) < min(tolerance, 0.051)
                means = total / count, rest / (len(present) - 1)
                is_mean = min(abs(score - mean) for mean in means) < tolerance
                is_precise = 2000 * tolerance * len(unusual_indexes) < highest - lowest
                if (is_outlier and is_sum and score > 1) or (is_mean and is_precise):
                    return index
            elif is_outlier and has_fractions and highest <= 1 < score:
                has_long_block = count >= 2 * _MIN_SUMMARIZED_ROW_COUNT
                if has_long_block and math.isclose(score, total):
                    return index
        total, lowest, highest = total + score, min(lowest, score), max(highest, score)
        has_fractions = has_fractions or score % 1 > 0
    return None


def _is_summary(score: float, others: list[float], has_unusual_id: bool, offset: int) -> bool:
    """Return whether `score`, `offset` rows from the table's edge, is an aggregate of `others`."""
    others = [item for item in others if not math.isnan(item)]
    values = set(others)
    if len(others) < _MIN_SUMMARIZED_ROW_COUNT or score in values or score in (0, 1):
        return False
    total, is_pass_fail = sum(others), values <= {0, 1} and (score != _HALF_CREDIT)
    tolerance = _compute_rounding_tolerance(score)
    if abs(score - total) < tolerance and score > max(values) + 2 * tolerance and min(values) >= 0:
        return True
    mean = total / len(others)
    is_mean = abs(score - mean) < min(tolerance, 0.051) or abs(score - 100 * mean) < tolerance
    # Each sign also occurs by chance. The more rows are tried, the closer a lone match must be.
    is_exact_mean = is_mean and 1000 * tolerance * (1 + offset) ** 2 < max(values) - min(values)
    # A graded test has the mean score by chance if few values of its precision lie in the range.
    if is_mean and not values <= {0, 1} and min(values) < score < max(values):
        is_mean = 2 * tolerance < _MAX_CHANCE_OF_MEAN * (max(values) - min(values))
    return is_exact_mean or is_mean + is_pass_fail + has_unusual_id >= 2


def find_summary_row(test_ids: Sequence[str], scores: list[float]) -> int | None:
    """Return the index of a row that is a total or a mean, by its label or by its score."""
    unique_ids = set(test_ids)
    plain_ids = {test_id for test_id in unique_ids if not _DIGIT.search(test_id)}
    # IDs without a digit stand out only if few others lack one.
    unusual_ids = plain_ids if len(plain_ids) <= _MAX_UNUSUAL_SHARE * len(unique_ids) else set()
    labels = {item for item in unique_ids if len(item) <= 64 and SUMMARY_LABEL.fullmatch(item)}
    last_index = len(test_ids) - 1
    for index, test_id in enumerate(test_ids) if labels else ():
        # A benchmark of named functions may have a test called `sum`.
        is_ordinary = scores[index] in (0, 1) and index < last_index and len(plain_ids - labels) > 0
        if test_id in labels and (test_id in unusual_ids or not is_ordinary):
            return index
    for indexes in (range(last_index, -1, -1), range(last_index + 1)):
        for offset, index in enumerate(indexes[:_MAX_SUMMARY_ROW_COUNT]):
            others = scores[:index] if indexes.step < 0 else scores[index + 1 :]
            is_unusual = test_ids[index] in unusual_ids
            if _is_summary(scores[index], others, is_unusual, offset):
                return index
            if not is_unusual and (scores[index] in (0, 1) or not plain_ids):
                break  # Summary rows are adjacent to the edge.
    if (found := _find_subtotal_row(scores)) is not None or set(scores) <= {0, 1}:
        return found
    unusual_indexes = {index for index, item in enumerate(test_ids) if item in unusual_ids}
    return _find_graded_subtotal_row(scores, unusual_indexes)
