"""The settings that an agent harness records.

Each separates two jobs, unless a pattern says that it cannot change the expected score of a task.
So a setting that a later release of the harness adds separates them too.
"""

import re
from collections.abc import Mapping
from typing import Any

# In any harness: seeds, credentials, addresses and the retries of API requests.
_NEUTRAL_KEY = re.compile(
    r"(.*_)?(seed|api_?key|access_key(_id)?|token|secret|password|(base_)?url|api_base)"
    r"|(num|max)_retries",
    re.IGNORECASE,
)


def remove_nulls(value: Any) -> Any:
    """Return a JSON value without null members, which a later release writes for its new fields."""
    if isinstance(value, dict):
        return {key: remove_nulls(item) for key, item in value.items() if item is not None}
    return list(map(remove_nulls, value)) if isinstance(value, list) else value


def flatten_settings(
    values: Mapping[str, object], neutral: re.Pattern[str], prefix: str = ""
) -> dict[str, object]:
    """Return the values in nested objects by their dotted names, except null and empty ones.

    `neutral` matches the dotted names to omit.
    """
    settings: dict[str, object] = {}
    for key, value in values.items():
        if _NEUTRAL_KEY.fullmatch(key) or neutral.fullmatch(name := prefix + key):
            continue
        if isinstance(value, dict):
            settings |= flatten_settings(value, neutral, f"{name}.")
        elif value not in (None, []):
            settings[name] = remove_nulls(value)
    return settings


def split_settings(
    settings: Mapping[str, object], scoring_name: re.Pattern[str]
) -> tuple[dict[str, object], dict[str, object]]:
    """Return the settings of the agent, and those of the scoring, with the prefix `config.`."""
    groups: tuple[dict[str, object], dict[str, object]] = {}, {}
    for name, value in sorted(settings.items()):
        groups[bool(scoring_name.fullmatch(name))][f"config.{name}"] = value
    return groups
