"""The rows whose score summarizes the other rows."""

import math
import re

import numpy as np

from forkline.importers.checks.summary_scores import (
    HALF_CREDIT,
    MIN_SUMMARIZED_ROW_COUNT,
    compute_rounding_tolerance,
    is_summary,
)
from forkline.importers.tables.coded_columns import Array, Column, find_first_row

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
_MIN_SUBTOTAL = 5


def _find_subtotal_row(scores: Array) -> int | None:
    """Return the first row that is not pass/fail, if each such row aggregates the rows above it."""
    indexes = np.flatnonzero((scores != 0) & (scores != 1) & ~np.isnan(scores))
    for start, index in zip(np.insert(indexes, 0, -1), indexes, strict=False):
        block = scores[start + 1 : index]
        block = block[~np.isnan(block)]
        # Among small counts, a 2 or 3 often equals the sum of a few rows above it.
        if len(block) < 2 * MIN_SUMMARIZED_ROW_COUNT or 1 < scores[index] < _MIN_SUBTOTAL:
            return None
        aggregates = (total := block.sum(), total / len(block), 100 * total / len(block))
        tolerance = 0.051 if scores[index] > 1 else 0.0051
        if not any(abs(scores[index] - item) < tolerance for item in aggregates):
            return None
    return int(indexes[0]) if (scores[indexes] != HALF_CREDIT).any() else None


def _find_graded_subtotal_row(scores: Array, is_unusual: Array) -> int | None:
    """Return a row that is the sum or mean of all rows above it, or of all other rows."""
    unusual_count = np.count_nonzero(is_unusual)
    if not (unusual_count or (scores > 1).any()):
        return None
    indexes = np.flatnonzero(~np.isnan(scores))
    present, start = scores[indexes], MIN_SUMMARIZED_ROW_COUNT
    if len(present) <= start:
        return None
    # Each array has an element for each row from `start` on. These are of the rows above it.
    totals, lowest, highest = (x.accumulate(present) for x in (np.add, np.minimum, np.maximum))
    rests, indexes, scores = totals[-1] - present[start:], indexes[start:], present[start:]
    totals, lowest, highest = (item[start - 1 : -1] for item in (totals, lowest, highest))
    has_fractions = np.logical_or.accumulate(present != np.floor(present))[start - 1 : -1]
    counts, is_unusual = np.arange(start, len(present)), is_unusual[indexes]
    is_outlier = (lowest >= 0) & (highest > 0) & (2 * highest < scores) & (scores > 1)
    is_total = is_outlier & has_fractions & (highest <= 1) & (counts >= 2 * start)
    for row in np.flatnonzero(is_total | is_unusual):
        score, total, rest = scores.item(row), totals[row], rests[row]
        if is_unusual[row]:
            tolerance = compute_rounding_tolerance(score)
            is_sum = min(abs(score - total), abs(score - rest)) < min(tolerance, 0.051)
            means = total / counts[row], rest / (len(present) - 1)
            is_mean = min(abs(score - mean) for mean in means) < tolerance
            is_precise = 2000 * tolerance * unusual_count < highest[row] - lowest[row]
            if (is_outlier[row] and is_sum) or (is_mean and is_precise):
                return int(indexes[row])
        elif math.isclose(score, total):
            return int(indexes[row])
    return None


def classify_ids(ids: Column) -> tuple[Array, Array]:
    """Return, for each value of `ids`, whether it has no digit and whether it is a label."""
    texts = ["", *ids.iterate_values()]
    is_plain = ~np.fromiter(map(bool, map(_DIGIT.search, texts)), np.bool_)
    # A label with a digit has one of these. The full pattern takes ten times as long.
    is_label = is_plain | [
        " " in x or "rate" in x or "summe" in x for x in map(str.casefold, texts)
    ]
    for code in np.flatnonzero(is_label):
        is_label[code] = len(texts[code]) <= 64 and SUMMARY_LABEL.fullmatch(texts[code]) is not None
    return is_plain, is_label


def find_summary_row(codes: Array, is_plain: Array, is_label: Array, scores: Array) -> int | None:
    """Return the index of a row that is a total or a mean, by its ID's code or by its score."""
    is_used = np.zeros(len(is_plain), np.bool_)
    is_used[codes] = True
    is_plain, is_label, last_index = is_plain & is_used, is_label & is_used, len(codes) - 1
    # IDs without a digit stand out only if few others lack one.
    is_unusual = np.zeros(len(codes), np.bool_)
    if 0 < is_plain.sum() <= _MAX_UNUSUAL_SHARE * is_used.sum():
        is_unusual = is_plain[codes]
    if is_label.any():
        # A benchmark of named functions may have a test called `sum`.
        is_ordinary = ((scores == 0) | (scores == 1)) & (is_plain & ~is_label).any()
        is_ordinary[last_index] = False
        if (found := find_first_row(is_label[codes] & (is_unusual | ~is_ordinary))) is not None:
            return found
    for indexes in (range(last_index, -1, -1), range(last_index + 1)):
        for offset, index in enumerate(indexes[:_MAX_SUMMARY_ROW_COUNT]):
            others = scores[:index] if indexes.step < 0 else scores[index + 1 :]
            if is_summary(scores.item(index), others, bool(is_unusual[index]), offset):
                return index
            if not is_unusual[index] and (scores[index] in (0, 1) or not is_plain.any()):
                break  # Summary rows are adjacent to the edge.
    found = _find_subtotal_row(scores)
    if found is not None or ((scores == 0) | (scores == 1)).all():
        return found
    return _find_graded_subtotal_row(scores, is_unusual)
