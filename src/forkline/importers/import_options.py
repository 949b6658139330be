"""The options of an import, and the choice among the scores that a file offers."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

from forkline.errors import InvalidRecordError
from forkline.records.layout import DEFAULT_METRIC

MAX_LISTED_NAMES = 10


@dataclass(frozen=True)
class ImportOptions:
    """How to read eval logs and score tables. docs/importers.md describes each field.

    A choice (`scorer`, `score_key`, `metric`, `filter`, `reducer`) is required only if the file
    offers several.
    """

    scorer: str | None = None  # Inspect AI: the scorer's name
    score_key: str | None = None  # Inspect AI: the key of a score whose value is an object
    metric: str | None = None  # a harness metric, a scorer or its key, or a column
    filter: str | None = None  # lm-evaluation-harness: the output filter
    reducer: str | None = None  # Inspect AI: the reducer of a sample's epochs
    # The number that a label or sentinel stands for, by its text; None means "does not apply".
    score_values: Mapping[str, float | None] = field(default_factory=dict)
    test_id: Literal["content", "name"] | None = None  # None: content, checked against the names
    ignore_reported_score: bool = False
    allow_incomplete: bool = False
    allow_mixed_models: bool = False
    test_columns: Sequence[str] = ()
    score_columns: Sequence[str] = ()
    worker_column: str | None = None
    lineage_columns: Sequence[str] = ()
    tag_columns: Sequence[str] = ()
    repeat_columns: Sequence[str] = ()  # in which the repeats of a test may differ
    no_summary_rows: bool = False  # a row that resembles a total is a test
    cluster_by: str | None = None  # a tag that the records must keep
    where: Mapping[str, str] = field(default_factory=dict)  # tags to keep; selects a table's rows

    def get_requested_metric(self, names: Collection[str]) -> str | None:
        """Return `metric`. `DEFAULT_METRIC` stands for any metric, unless one has that name."""
        return None if self.metric == DEFAULT_METRIC and self.metric not in names else self.metric


def format_names(names: Collection[object]) -> str:
    """Return the first `MAX_LISTED_NAMES` of `names`, and the count of the others."""
    listed = ", ".join(str(name)[:100] for name in list(names)[:MAX_LISTED_NAMES])
    excess_count = len(names) - MAX_LISTED_NAMES
    return f"{listed} and {excess_count:,} more" if excess_count > 0 else listed


def select_choice(option: str, value: str | None, choices: Collection[str]) -> str:
    """Return `value`, or the only choice if `value` is None."""
    if not choices:
        raise InvalidRecordError("no sample has a score")
    if value is None and len(choices) == 1:
        return next(iter(choices))
    if value is None or value not in choices:
        flag = "--" + option.replace("_", "-")
        problem = "the file has several" if value is None else f"got {value!r}"
        raise InvalidRecordError(
            f"{option} ({flag}) must be one of {sorted(choices)}; {problem}", field=option
        )
    return value
