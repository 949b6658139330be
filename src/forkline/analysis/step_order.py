"""The order of checkpoints, from the numbers in their steps."""

import contextlib
import re
from collections.abc import Sequence
from dataclasses import replace
from datetime import datetime
from decimal import Decimal
from itertools import pairwise
from typing import NamedTuple

from forkline.analysis.gate_queries import AnalyzedRun
from forkline.errors import ConflictError, InvalidRequestError

_THOUSANDS_SEPARATOR = re.compile(r"(?<=\d)[,_'\s](?=\d{3}(?!\d))")
_EXPONENT = r"e[-+]?\d{1,3}(?!\d)"
_PLAIN_NUMBER = re.compile(rf"[-+]?(\d+\.?\d*|\.\d+)({_EXPONENT})?")
# The parts of a version, such as v1.10 or 1.2.3, are separate integers.
_DECIMAL = r"(?<![v\d.])\d+\.\d+(?![.\d])"
_NUMBER = re.compile(rf"((?:{_DECIMAL}|\d+)(?:{_EXPONENT})?)(?:([kmb])(?![a-z]))?")
_TIMESTAMP = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:")
_AMBIGUOUS_DATE = re.compile(r"\d\d?([-/.])\d\d?\1\d{4}(?!\d)|\d\d?/\d\d?/\d\d(?!\d)")
# Beside a value such as 900, the point of 1.000 may separate thousands.
_AMBIGUOUS_POINT = re.compile(r"(?<![\d.])[1-9]\d{0,2}\.\d{3}(?!\d)")
# Directly after a letter, as in s1e9, the e may start the number of an epoch.
_AMBIGUOUS_EXPONENT = re.compile(r"(?<=[a-z])(\d+)e(?=\d)")
# An abbreviated commit or a UUID. Its e starts no exponent, also not in abc123e-2.
_HASH = re.compile(r"(?<![a-z\d])(?=\d*[a-f]\d*[a-f])[a-f\d]{7,}(?![a-z\d])")
_EXPONENT_LETTER = re.compile(r"(?<=\d)e")
_MULTIPLIERS = {"": 1, "k": 10**3, "m": 10**6, "b": 10**9}


class ParsedStep(NamedTuple):
    """A step. Two spellings of one step, such as 1k and 1000, are equal."""

    pattern: str  # the text, with # in place of each number
    numbers: tuple[Decimal, ...]


def _normalize_step(text: str) -> str:
    text = _HASH.sub(lambda match: _EXPONENT_LETTER.sub("x", match[0]), text.strip().casefold())
    return _THOUSANDS_SEPARATOR.sub("", text)


def parse_step(text: str) -> ParsedStep:
    """Return the pattern and the numbers of `text`. A time with a UTC offset is one number."""
    with contextlib.suppress(ValueError):
        if _TIMESTAMP.match(text) and (time := datetime.fromisoformat(text)).tzinfo:
            return ParsedStep("timestamp", (Decimal(time.timestamp()),))
    if _PLAIN_NUMBER.fullmatch(text := _normalize_step(text)):
        return ParsedStep("#", (Decimal(text),))
    numbers = (Decimal(digits) * _MULTIPLIERS[unit] for digits, unit in _NUMBER.findall(text))
    return ParsedStep(_NUMBER.sub("#", text), tuple(numbers))


def _parse_versions(keys: dict[str, ParsedStep]) -> dict[str, list[tuple[Decimal, ...]]]:
    """Return the numbers of each step, with a major and a minor version where they may be one.

    The numbers at one index are decimals if any has a fraction with a leading zero, an exponent or
    a unit. So are steps of which any has a sign or is a time.
    """
    texts = {step: _normalize_step(step) for step in keys}
    if any(x.startswith(("-", "+", ".")) or _TIMESTAMP.match(x.upper()) for x in texts.values()):
        return {step: [key.numbers] for step, key in keys.items()}
    versions: dict[str, list[tuple[Decimal, ...]]] = {step: [] for step in keys}
    for index, column in enumerate(zip(*map(_NUMBER.findall, texts.values()), strict=False)):
        parts = [(*digits.partition("."), unit) for digits, unit in column]
        is_decimal = any(
            point and (unit or not re.fullmatch(r"0|[1-9]\d*", minor))
            for _, point, minor, unit in parts
        )
        for step, (major, _, minor, unit) in zip(keys, parts, strict=True):
            versions[step].append(
                (keys[step].numbers[index],)
                if is_decimal
                else (Decimal(major) * _MULTIPLIERS[unit], Decimal(minor or 0))
            )
    return versions


def _check_version_order(keys: dict[str, ParsedStep], order_by: str) -> None:
    """Refuse steps that may be decimals or versions, if the two orders differ."""
    versions = _parse_versions(keys)
    for first, second in pairwise(sorted(keys, key=keys.__getitem__)):
        is_equal = keys[first] == keys[second]
        if versions[first] > versions[second] or is_equal != (versions[first] == versions[second]):
            raise InvalidRequestError(
                f"the values of {order_by!r} have no certain order, got {first!r} and {second!r}, "
                "which may be decimals or versions; give --order-by versions with a v (v1.9, "
                "v1.11), decimals with equally many digits (1.11, 1.90) or integers, or omit it "
                "and pass the runs in order"
            )


def _check_epoch_order(keys: dict[str, ParsedStep], order_by: str) -> None:
    """Refuse steps that may have exponents or epochs, if the two orders differ."""
    if not all(_AMBIGUOUS_EXPONENT.search(_normalize_step(step)) for step in keys):
        return
    epochs = {x: parse_step(_AMBIGUOUS_EXPONENT.sub(r"\1:", _normalize_step(x))) for x in keys}
    for first, second in pairwise(sorted(keys, key=keys.__getitem__)):
        is_equal = keys[first] == keys[second]
        if epochs[first] > epochs[second] or is_equal != (epochs[first] == epochs[second]):
            raise InvalidRequestError(
                f"the values of {order_by!r} have no certain order, got {first!r} and {second!r}, "
                "whose e may start an exponent or an epoch; give --order-by a separator before an "
                "epoch (s1_e9) or before a number with an exponent (step-1e9)"
            )


def sort_by_step(runs: Sequence[AnalyzedRun], order_by: str) -> list[AnalyzedRun]:
    """Return `runs` in the numeric order of their steps. Those without one follow, with an error.

    Raises:
        InvalidRequestError: No run has a step, or the steps have no certain order.
    """
    keys = {run.step: parse_step(run.step) for run in runs if run.step is not None}
    if runs and not keys:
        raise InvalidRequestError(f"--order-by {order_by!r} is a label of none of the runs")
    examples = list({pattern: step for step, (pattern, _) in keys.items()}.values())
    ambiguous = [step for step in keys if _AMBIGUOUS_DATE.match(step)]
    if any(
        "." not in step and pattern != "timestamp" and max(numbers, default=0) >= 10
        for step, (pattern, numbers) in keys.items()
    ):
        ambiguous += filter(_AMBIGUOUS_POINT.search, keys)
    if len(examples) > 1 or ambiguous:
        raise InvalidRequestError(
            f"the values of {order_by!r} have no certain order, got "
            f"{' and '.join(map(repr, ambiguous[:1] or examples[:2]))}; --order-by needs values "
            "that differ only in their numbers, such as 900, step-1000, v1.10 or 2027-01-31"
        )
    _check_version_order(keys, order_by)
    _check_epoch_order(keys, order_by)
    ordered = sorted((x for x in runs if x.step is not None), key=lambda x: keys[x.step or ""])
    return ordered + [
        replace(
            run, error=run.error or ConflictError(f"run {run.name!r} has no label {order_by!r}")
        )
        for run in runs
        if run.step is None
    ]
