"""The options of a run that its export has as marks, and with which a gate must pool the export.

A gate refuses an export until each of these options is chosen. A chosen option applies to both
sides of a comparison, so there the options that describe one side's workers apply by themselves.
"""

import json
import shlex
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

import msgspec

from forkline.errors import InvalidRequestError
from forkline.records.export_mark import OPTIONS_EXPORT_FIELD
from forkline.request_validation import apply_overrides, build_pooling_options
from forkline.schema import (
    DEFAULT_CONFIDENCE,
    DESIGN_OPTION_NAMES,
    SIDE_OPTION_NAMES,
    MethodOptions,
    PoolingOptions,
)

# Two runs with different `fixed_kinds` are compared only with a chosen value, for both sides.
ONE_SIDED_OPTION_NAMES = frozenset(SIDE_OPTION_NAMES) - {"fixed_kinds"}


def omit_defaults(options: MethodOptions) -> dict[str, Any]:
    """Return the fields of `MethodOptions` that differ from their defaults.

    msgspec omits a float only if it is the very object that is the default.
    """
    default = MethodOptions()
    values = {name: getattr(options, name) for name in MethodOptions.__struct_fields__}
    return {name: value for name, value in values.items() if value != getattr(default, name)}


def parse_option_marks(texts: Iterable[str]) -> list[dict[str, Any]]:
    """Return the options in each value of `OPTIONS_EXPORT_FIELD`, without the defaults."""
    try:
        marks = [msgspec.json.decode(text, type=MethodOptions) for text in sorted(texts)]
    except msgspec.DecodeError as error:
        raise InvalidRequestError(f"{OPTIONS_EXPORT_FIELD} is invalid: {error}") from None
    return list(map(omit_defaults, marks))


def find_omitted_options(
    texts: Iterable[str], chosen_names: Collection[str], used: Mapping[str, Any]
) -> dict[str, Any]:
    """Return the options in the marks `texts` that are neither chosen nor `used` anyway."""
    chosen = {name: used.get(name) for name in chosen_names}
    return {
        name: value
        for mark in parse_option_marks(texts)
        for name, value in apply_overrides(mark, chosen).items()
        if used.get(name) != value
    }


def apply_side_marks(
    options: PoolingOptions, texts_by_side: Sequence[Iterable[str]], chosen_names: Collection[str]
) -> PoolingOptions:
    """Return `options`, in which each side has the one-sided options on which its marks agree.

    As for two runs, a `missing_score` that differs between the sides must be chosen.
    """
    current = [omit_defaults(options.select_side(n)) for n in range(len(texts_by_side))]
    sides = [{name: item[name] for name in SIDE_OPTION_NAMES if name in item} for item in current]
    marks_by_side, is_changed = list(map(parse_option_marks, texts_by_side)), False
    for name in ONE_SIDED_OPTION_NAMES.difference(chosen_names):
        values = [
            marks[0][name]
            if marks and all(name in x and x[name] == marks[0][name] for x in marks)
            else side.get(name)
            for marks, side in zip(marks_by_side, sides, strict=True)
        ]
        if name in DESIGN_OPTION_NAMES or None in values or values[0] == values[-1]:
            for side, value in zip(sides, values, strict=True):
                is_changed |= side.get(name) != value
                side |= {} if value is None else {name: value}
    if not is_changed:
        return options
    changes = {"sides": sides} if sides[1:] else sides[0]
    return build_pooling_options(**msgspec.to_builtins(options) | changes)


def format_method_options(arguments: Mapping[str, Any]) -> list[str]:
    """Return the flags that give `pool` the keyword `arguments`, quoted for a shell."""
    options = []
    for name, value in arguments.items():
        texts = [] if (name, value) == ("confidence", DEFAULT_CONFIDENCE) else [str(value)]
        if name == "fixed_kinds":
            name, texts = "fixed_kind", list(value)
        elif name == "score_range":
            ranges = value.items() if isinstance(value, dict) else [(None, value)]
            texts = [f"{f'{key}=' if key else ''}{low!r},{high!r}" for key, (low, high) in ranges]
        elif isinstance(value, dict) and any("=" in key or key != key.strip() for key in value):
            texts = [json.dumps(value, ensure_ascii=False)]
        elif isinstance(value, dict):
            texts = [f"{key}={item}" for key, item in value.items()]
        options += [f"--{name.replace('_', '-')} {shlex.quote(text)}" for text in texts]
    return options
