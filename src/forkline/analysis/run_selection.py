"""Which of the selected runs an analysis takes, and their order."""

import contextlib
import math
import re
from collections import Counter
from collections.abc import Mapping, Sequence

from forkline.analysis.gate_queries import AnalyzedRun
from forkline.errors import ConflictError, InvalidRequestError, NotFoundError
from forkline.schema import RunInfo

_THOUSANDS_SEPARATOR = re.compile(r"(?<=\d)[,_'\s](?=\d{3}(?!\d))")
# The parts of a version, such as v1.10 or 1.2.3, are separate integers.
_NUMBER = re.compile(r"((?<![v\d.])\d+\.\d+(?![.\d])|\d+)(?:([kmb])(?![a-z]))?")
_AMBIGUOUS_DATE = re.compile(r"\d\d?([-/.])\d\d?\1\d{4}(?!\d)|\d\d?/\d\d?/\d\d(?!\d)")
# Beside a value such as 900, the point of 1.000 may separate thousands.
_AMBIGUOUS_POINT = re.compile(r"(?<![\d.])[1-9]\d{0,2}\.\d{3}(?!\d)")
_DECIMAL = re.compile(r"(?<![v\d.])\d+\.(\d+)(?![.\d])")
_MULTIPLIERS = {"": 1, "k": 10**3, "m": 10**6, "b": 10**9}


def select_runs(runs: Sequence[RunInfo], order_by: str | None = None) -> list[AnalyzedRun]:
    """Return `runs` with their label `order_by` as the step. An unsealed run has an error."""
    return [
        AnalyzedRun(
            run.run_id,
            run.labels.get(order_by) if order_by else None,
            None if run.state == "sealed" else ConflictError(f"run {run.run_id!r} is {run.state}"),
        )
        for run in runs
    ]


def check_selection(run_ids: Sequence[str], is_filtered: bool) -> None:
    """Raise `InvalidRequestError` unless either distinct `run_ids` or a filter select the runs."""
    if isinstance(run_ids, str) or bool(run_ids) == is_filtered:
        raise InvalidRequestError(
            f"expected either a list of run IDs or a filter such as a label, got {run_ids!r:.200} "
            f"and {'a' if is_filtered else 'no'} filter"
        )
    if repeated := [name for name, count in Counter(run_ids).items() if count > 1]:
        raise InvalidRequestError(f"{repeated[0]!r} is given twice")


def check_matches(runs: Sequence[RunInfo], labels: Mapping[str, str], prefix: str | None) -> None:
    """Raise `NotFoundError` if the filter has selected no `runs`."""
    if not runs:
        conditions = [f"{name}={value}" for name, value in labels.items()]
        conditions += [f"the prefix {prefix!r}"] if prefix else []
        raise NotFoundError(f"no run matches {' and '.join(conditions) or 'the filter'}")


def remove_amended_runs(runs: Sequence[RunInfo]) -> list[RunInfo]:
    """Return `runs` by creation time. A sealed amendment takes the position of its original."""
    latest: dict[str, RunInfo] = {}  # by the ID of the original
    original_ids: dict[str | None, str] = {}
    for run in sorted(runs, key=lambda item: (item.created_at, item.run_id)):
        source_id = run.labels.get("amended_from") if run.state == "sealed" else None
        original_ids[run.run_id] = original_ids.get(source_id, run.run_id)
        latest[original_ids[run.run_id]] = run
    return list(latest.values())


def _parse_step(text: str) -> tuple[str, list[float]]:
    """Return `text` without its numbers, and the numbers."""
    text = _THOUSANDS_SEPARATOR.sub("", text.strip().casefold())
    with contextlib.suppress(ValueError):
        if math.isfinite(number := float(text)):
            return "#", [number]
    numbers = [float(digits) * _MULTIPLIERS[unit] for digits, unit in _NUMBER.findall(text)]
    return _NUMBER.sub("#", text), numbers


def sort_by_step(runs: Sequence[AnalyzedRun], order_by: str) -> list[AnalyzedRun]:
    """Return `runs` in the numeric order of their steps. Those without one follow, with an error.

    Raises:
        InvalidRequestError: No run has a step, or two steps differ in more than their numbers.
    """
    keys = {run.step: _parse_step(run.step) for run in runs if run.step is not None}
    if runs and not keys:
        raise InvalidRequestError(f"--order-by {order_by!r} is a label of none of the runs")
    examples = list({pattern: step for step, (pattern, _) in keys.items()}.values())
    ambiguous = [step for step in keys if _AMBIGUOUS_DATE.match(step)]
    if any(
        "." not in step and max(numbers, default=0) >= 10 for step, (_, numbers) in keys.items()
    ):
        ambiguous += filter(_AMBIGUOUS_POINT.search, keys)
    # 1.10 is a version after 1.9, or a decimal before it. A decimal seldom ends in 0.
    versions = {step: _parse_step(step.replace(".", ":"))[1] for step in keys}
    if sorted(keys, key=versions.__getitem__) != sorted(keys, key=keys.__getitem__):
        fractions = ((step, text) for step in keys for text in _DECIMAL.findall(step.casefold()))
        ambiguous += [step for step, text in fractions if text[0] != "0" == text[-1]]
    if len(examples) > 1 or ambiguous:
        raise InvalidRequestError(
            f"the values of {order_by!r} have no certain order, got "
            f"{' and '.join(map(repr, ambiguous[:1] or examples[:2]))}; --order-by needs values "
            "that differ only in their numbers, such as 900, step-1000, v1.10 or 2027-01-31"
        )
    ordered = sorted((x for x in runs if x.step is not None), key=lambda x: keys[x.step or ""])
    return ordered + [
        run._replace(error=ConflictError(f"run {run.name!r} has no label {order_by!r}"))
        for run in runs
        if run.step is None
    ]
