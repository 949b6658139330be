"""The flags that say how to read eval logs and score tables."""

import dataclasses
from enum import StrEnum
from typing import TYPE_CHECKING, Annotated, Any

import typer

from forkline.cli.options import check_finite, parse_assignments
from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    from forkline.importers import ImportOptions


@dataclasses.dataclass(frozen=True)
class SideSelection:
    """Which model or run of a table each side of a comparison is."""

    where_a: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COLUMN=VALUE", help="Select the model or run of table A. Repeatable."
        ),
    ] = None
    where_b: Annotated[
        list[str] | None, typer.Option(metavar="COLUMN=VALUE", help="The same for B.")
    ] = None

    def parse_selectors(self) -> dict[int, dict[str, str]]:
        """Return the conditions of each side that has any, by its index."""
        pairs = enumerate([("--where-a", self.where_a), ("--where-b", self.where_b)])
        return {side: parse_assignments(option, texts) for side, (option, texts) in pairs if texts}


class IdentityOption(StrEnum):
    CONTENT = "content"
    NAME = "name"


def _build_column_option(option: str, help_text: str) -> Any:
    return typer.Option(option, metavar="NAME", help=f"Tables: {help_text}")


@dataclasses.dataclass(frozen=True)
class ImportSelection:
    """How to read eval logs and score tables."""

    scorer: Annotated[str | None, typer.Option(help="Inspect: the scorer to read.")] = None
    score_key: Annotated[
        str | None, typer.Option(help="Inspect: the key to read from a dictionary score.")
    ] = None
    reducer: Annotated[
        str | None, typer.Option(help="Inspect: the reducer of a sample's epochs.")
    ] = None
    filter: Annotated[str | None, typer.Option(help="lm-eval: the filter to read.")] = None
    score_values: Annotated[
        list[str] | None,
        typer.Option(
            "--score-value",
            metavar="LABEL=NUMBER",
            help="The score of a label; LABEL=skip if it marks no score. Repeatable.",
        ),
    ] = None
    test_id: Annotated[
        IdentityOption | None,
        typer.Option(help="Logs: identify a sample by its content (default), or its task and ID."),
    ] = None
    ignore_reported_score: Annotated[
        bool,
        typer.Option(
            "--ignore-reported-score",
            help="Pool the samples although the log reports another score.",
        ),
    ] = False
    allow_mixed_models: Annotated[
        bool, typer.Option("--allow-mixed-models", help="Pool the scores of different models.")
    ] = False
    allow_mixed_scoring: Annotated[
        bool,
        typer.Option(
            "--allow-mixed-scoring", help="Logs: task versions and scorer options may differ."
        ),
    ] = False
    test_columns: Annotated[
        list[str] | None, _build_column_option("--test-column", "the test ID. Repeatable.")
    ] = None
    score_columns: Annotated[
        list[str] | None, _build_column_option("--score-column", "a metric. Repeatable.")
    ] = None
    worker_column: Annotated[
        str | None, _build_column_option("--worker-column", "the worker ID.")
    ] = None
    lineage_columns: Annotated[
        list[str] | None,
        _build_column_option("--lineage-column", "the path from the root. Repeatable by level."),
    ] = None
    tag_columns: Annotated[
        list[str] | None, _build_column_option("--tag-column", "a tag of the test. Repeatable.")
    ] = None
    repeat_columns: Annotated[
        list[str] | None,
        _build_column_option(
            "--repeat-column",
            "the number or start time of a test's repeats, or :file or :row. Repeatable.",
        ),
    ] = None
    retry_column: Annotated[
        str | None,
        _build_column_option("--retry-column", "the number or start time of a repeat's retries."),
    ] = None
    no_summary_rows: Annotated[
        bool,
        typer.Option("--no-summary-rows", help="Tables: a row that resembles a total is a test."),
    ] = False

    def build_options(
        self,
        given_arguments: dict[str, Any],
        allow_incomplete: bool,
        run_arguments: dict[str, Any] | None = None,
    ) -> "ImportOptions":
        """Return the options of an import, from the method's options: the caller's and a run's."""
        from forkline.importers.model.import_options import ImportOptions, select_method_fields

        fields = dataclasses.asdict(self)
        fields["score_values"] = self._parse_score_values()
        fields["is_run_metric"] = "metric" not in given_arguments
        fields |= select_method_fields((run_arguments or {}) | given_arguments)
        given = {name: value for name, value in fields.items() if value is not None}
        return ImportOptions(**given, allow_incomplete=allow_incomplete)

    def _parse_score_values(self) -> dict[str, float | None]:
        values = {}
        for label, text in parse_assignments("--score-value", self.score_values).items():
            try:
                values[label] = None if text == "skip" else check_finite(float(text))
            except ValueError:
                message = f"--score-value {label!r} must be a number or skip, got {text!r}"
                raise InvalidRequestError(message) from None
        return values
