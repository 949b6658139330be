"""JSON has no NaN or infinity. msgspec writes null instead, which no reader of a result expects."""

import math

import msgspec

from forkline.errors import ForklineError


def require_finite(value: object, subject: str, path: str = "$") -> None:
    """Raise `ForklineError` if any number in the document `value` is not finite."""
    if isinstance(value, float):
        if not math.isfinite(value):
            raise ForklineError(f"{subject} must be finite, got {value} at `{path}`")
    elif isinstance(value, msgspec.Struct):
        require_finite(msgspec.structs.asdict(value), subject, path)
    elif isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            require_finite(item, subject, f"{path}.{key}")
