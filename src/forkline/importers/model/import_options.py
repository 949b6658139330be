"""The options of an import, and the choice among the scores that a file offers."""

import shlex
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, Protocol, TypeAlias, runtime_checkable

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import NO_CLUSTERS

MAX_LISTED_NAMES = 10

InputKind: TypeAlias = Literal[
    "Inspect AI log", "harness samples file", "agent harness result", "table", "record file"
]

# These define a test's score, so an input that ignored one would hold another quantity.
_KINDS_BY_SCORE_OPTION: dict[str, InputKind] = {
    "scorer": "Inspect AI log",
    "score_key": "Inspect AI log",
    "reducer": "Inspect AI log",
    "filter": "harness samples file",
}
_LOG_KINDS: tuple[InputKind, ...] = ("Inspect AI log", "harness samples file")
_KINDS_BY_OPTION: dict[str, tuple[InputKind, ...]] = {
    **{name: (kind,) for name, kind in _KINDS_BY_SCORE_OPTION.items()},
    **dict.fromkeys(("test_id", "ignore_reported_score"), (*_LOG_KINDS, "agent harness result")),
    "score_values": (*_LOG_KINDS, "table"),
    "tag_columns": (*_LOG_KINDS, "agent harness result", "table"),
    **dict.fromkeys(("test_columns", "score_columns", "repeat_columns"), ("table",)),
    "retry_column": ("table",),
    **dict.fromkeys(("worker_column", "lineage_columns", "no_summary_rows"), ("table",)),
}


@runtime_checkable
class ArrowTable(Protocol):
    """A score table in memory, such as one of pandas, Polars, DuckDB or pyarrow."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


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
    # The records go to a run that stays open, and must get the other logs of their eval set.
    expects_later_logs: bool = False
    is_part_of_run: bool = False  # the records go to a run, which may have or get further ones
    omits_other_tasks: bool = False  # `where["task"]` selects logs, and not only a slice
    allow_mixed_models: bool = False
    allow_mixed_scoring: bool = False
    worker_id: str | None = None  # of the logs, and of the tables without a worker column
    test_columns: Sequence[str] = ()
    score_columns: Sequence[str] = ()
    worker_column: str | None = None
    lineage_columns: Sequence[str] = ()
    tag_columns: Sequence[str] = ()
    repeat_columns: Sequence[str] = ()  # they identify the repeats of a test
    retry_column: str | None = None  # it orders the executions of one repeat
    no_summary_rows: bool = False  # a row that resembles a total is a test
    # These options of the method name tags, which the records must keep.
    cluster_by: str | None = None
    stratify_by: str | None = None
    weight_by: str | None = None
    where: Mapping[str, str] = field(default_factory=dict)  # also selects one run of a table
    has_planned_repeats: bool = False  # the method's option `repeats` is "planned"
    has_missing_score: bool = False  # the method's option `missing_score` is declared
    allow_unscored: bool = False  # the files are a part of a run, so all scores may be null
    is_run_metric: bool = False  # `metric` is that of a run, and not the caller's choice
    is_run_test_id: bool = False  # the same for `test_id`
    is_declared_cluster: bool = False  # another log of the run declares `cluster_by`

    @property
    def declares_one_metric(self) -> bool:
        """Whether the caller has said that the selected metrics are one, whatever their names."""
        return self.metric == DEFAULT_METRIC and not self.is_run_metric

    @property
    def method_tags(self) -> dict[str, str]:
        """The flag of the method's option that reads a tag, by the tag's name."""
        names = {key: getattr(self, key) for key in ("cluster_by", "stratify_by", "weight_by")}
        flags = {name: _format_flag(key) for key, name in names.items() if name}
        return dict.fromkeys(self.where, "--where") | flags

    @property
    def required_tags(self) -> dict[str, str]:
        """`method_tags`, and the tags that the caller has named."""
        return self.method_tags | dict.fromkeys(self.tag_columns, "--tag-column")

    def get_requested_metric(self, names: Collection[str]) -> str | None:
        """Return `metric`. `DEFAULT_METRIC` stands for any metric, unless one has that name."""
        return None if self.metric == DEFAULT_METRIC and self.metric not in names else self.metric

    def check_score_options(self, kind: InputKind) -> None:
        """Raise an error if an option that defines the score does not apply to `kind`."""
        for name, expected_kind in _KINDS_BY_SCORE_OPTION.items():
            if getattr(self, name) is not None and kind != expected_kind:
                hint = "; select rows with --where COLUMN=VALUE, or a column with --score-column"
                raise InvalidRecordError(
                    f"{_format_flag(name)} applies only to {expected_kind}s, and not to this {kind}"
                    + (hint if kind == "table" and name != "reducer" else ""),
                    field=name,
                )

    def check_options_used(self, kinds: Collection[InputKind]) -> None:
        """Raise an error if an option applies to none of the inputs, which are of `kinds`."""
        for name, expected_kinds in _KINDS_BY_OPTION.items():
            is_given = getattr(self, name) and not (name == "test_id" and self.is_run_test_id)
            if is_given and set(kinds).isdisjoint(expected_kinds):
                expected = ", ".join(f"{kind}s" for kind in expected_kinds)
                raise InvalidRequestError(
                    f"{_format_flag(name)} applies to none of the inputs; it is for {expected}"
                )


def select_method_fields(arguments: Mapping[str, Any]) -> dict[str, Any]:
    """Return the fields of `ImportOptions` that the `arguments` of the method imply."""
    names = "metric", "cluster_by", "stratify_by", "weight_by", "where"
    fields = {name: arguments[name] for name in names if arguments.get(name) is not None}
    if fields.get("cluster_by") == NO_CLUSTERS:
        del fields["cluster_by"]
    return fields | {
        "has_planned_repeats": arguments.get("repeats") == "planned",
        "has_missing_score": arguments.get("missing_score") is not None,
    }


def _format_flag(field_name: str) -> str:
    is_repeatable = field_name.endswith(("_columns", "_values"))
    return "--" + (field_name[:-1] if is_repeatable else field_name).replace("_", "-")


def format_options(option: str, values: Iterable[str]) -> str:
    """Return `option` once for each of `values`, quoted for a shell."""
    return " ".join(f"{option} {shlex.quote(value)}" for value in values)


def format_names(names: Collection[object], count: int | None = None) -> str:
    """Return the first `MAX_LISTED_NAMES` of `names`, and how many others there are of `count`."""
    listed = ", ".join(str(name)[:100] for name in list(names)[:MAX_LISTED_NAMES])
    excess_count = (len(names) if count is None else count) - MAX_LISTED_NAMES
    return f"{listed} and {excess_count:,} more" if excess_count > 0 else listed


def select_choice(option: str, value: str | None, choices: Collection[str]) -> str:
    """Return `value`, or the only choice if `value` is None."""
    if not choices:
        raise InvalidRecordError("no sample has a score")
    if value is None and len(choices) == 1:
        return next(iter(choices))
    if value is None or value not in choices:
        problem = "the file has several" if value is None else f"got {value!r}"
        raise InvalidRecordError(
            f"{option} ({_format_flag(option)}) must be one of {sorted(choices)}; {problem}",
            field=option,
        )
    return value
