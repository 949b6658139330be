"""`forkline gate`: every check of a policy file, with one report and one exit code."""

import contextlib
import dataclasses
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from forkline.cli.commands.gate_commands import EXIT_CODES, SOURCE_HELP
from forkline.cli.import_selection import ImportSelection, SideSelection
from forkline.cli.options import ConnectionOptions, JsonFlag, MarkdownFlag
from forkline.cli.sources.roster_files import RosterPath
from forkline.cli.views.text import print_json
from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    from forkline.gates.gate_schema import GateReport
    from forkline.gates.policy import PolicyCheck, PolicyReport


def gate_policy(
    policy_path: Annotated[Path, typer.Argument(metavar="POLICY.toml", help="The checks.")],
    name_a: Annotated[str, typer.Argument(metavar="A", help=SOURCE_HELP)],
    sides: SideSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
    name_b: Annotated[
        str | None, typer.Argument(metavar="[B]", help="A baseline; the checks are then of A - B.")
    ] = None,
    roster: RosterPath = None,
    as_json: JsonFlag = False,
    as_markdown: MarkdownFlag = False,
) -> None:
    """Gate on every check of a policy.

    Exits with 0 if all pass, 1 if any fails, and otherwise 3. A check that cannot run is an error.
    """
    import msgspec

    from forkline.cli.commands.gate_commands import GateSelection
    from forkline.cli.sources.buffered_inputs import BufferedInputs
    from forkline.cli.sources.source_reader import open_sources
    from forkline.gates.policy import evaluate_checks

    if as_json and as_markdown:
        raise InvalidRequestError("pass --json or --markdown, not both")
    names = [name_a] if name_b is None else [name_a, name_b]

    def evaluate_check(check: "PolicyCheck") -> "GateReport":
        # Both the importers and the gate read these options.
        shared = {
            name: getattr(check.gate, name) or getattr(selection, name)
            for name in ("allow_mixed_models", "allow_mixed_scoring", "test_id")
        }
        gate, given = msgspec.structs.replace(check.gate, **shared), check.method_arguments
        with (
            inputs.rewind_stdin(),
            open_sources(
                [[inputs.get_argument(name)] for name in names],
                connection,
                dataclasses.replace(selection, **shared),
                given,
                gate.allow_incomplete,
                Path(inputs.get_argument(str(roster))) if roster else None,
                sides.parse_selectors(),
            ) as sources,
        ):
            return GateSelection().evaluate_sources(sources, given, gate)

    try:
        text = policy_path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        raise InvalidRequestError(f"{policy_path} is not UTF-8 text: {error}") from None
    with contextlib.ExitStack() as stack:
        # Each check imports the files with its own options.
        inputs = BufferedInputs(stack, [*names, str(roster)] if roster else names)
        report = evaluate_checks(text, evaluate_check)
    if as_json:
        print_json(report)
    else:
        _print_policy_report(report, names, connection.url if as_markdown else None)
    raise typer.Exit(EXIT_CODES[report.decision])


def _print_policy_report(report: "PolicyReport", names: list[str], page_urls: str | None) -> None:
    """Print a row for each check. With `page_urls`, print Markdown that links to the runs."""
    from urllib.parse import quote

    from forkline.cli.views.gate_views import describe_bounds, explain_decision
    from forkline.cli.views.markdown import print_report
    from forkline.cli.views.result_views import NumberFormat
    from forkline.cli.views.terminal import build_table, print_sections
    from forkline.client.client_options import parse_urls

    rows, sentences, sign = [], [], "+" * (len(names) - 1)
    for check in report.checks:
        assert check.gate_interval
        numbers = NumberFormat(check.gate_interval)
        values = (
            numbers.format_value(check.estimate, sign),
            numbers.format_interval(check.gate_interval, sign),
        )
        rows.append([check.name, str(check.decision).upper(), *values, describe_bounds(check)])
        sentences += [f"{check.name}. {text}" for text in explain_decision(check, names)]
    headers = ["Check", "Decision", "Estimate>", "Interval", "Required"]
    table, heading = build_table(headers, rows, " - ".join(names)), report.decision.upper()
    if page_urls is None:
        print_sections(table, *sentences, heading)
        return
    print_report(f"Forkline: {heading}", sentences, [table])
    for run_id in filter(None, (item.run_id for item in report.checks[0].completeness)):
        print(f"\n[`{run_id}`](<{parse_urls(page_urls)[0]}/#/runs/{quote(run_id)}>)", flush=True)
