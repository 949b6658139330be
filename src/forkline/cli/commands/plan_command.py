"""`forkline plan`: the size of a comparison."""

from typing import Annotated

import typer

from forkline.cli.import_selection import ImportSelection
from forkline.cli.method_selection import MethodSelection
from forkline.cli.options import ConnectionOptions, JsonFlag, Where
from forkline.cli.views.text import print_json


def plan_runs(
    names: Annotated[
        list[str], typer.Argument(metavar="RUN", help="A past run, or files as for `pool`.")
    ],
    connection: ConnectionOptions,
    method: MethodSelection,
    selection: ImportSelection,
    difference: Annotated[float, typer.Option(help="The difference to detect, such as 0.02.")],
    power: Annotated[float, typer.Option(help="The probability of detecting it.")] = 0.8,
    correlation: Annotated[
        float, typer.Option(help="Between the two runs' expected scores on a test.")
    ] = 0.5,
    noise_share: Annotated[
        float, typer.Option(help="Of the tests' variance, if no repeats show it; 0: deterministic.")
    ] = 1.0,
    where: Where = None,
    as_json: JsonFlag = False,
) -> None:
    """Say how many tests, repeats and branches two runs need for `compare` to find a difference."""
    from forkline.cli.sources.file_source import FileSource
    from forkline.cli.sources.source_options import resolve_arguments
    from forkline.cli.sources.source_reader import open_sources
    from forkline.cli.views.terminal import build_table, print_sections
    from forkline.errors import InvalidRequestError
    from forkline.pooling.planning import plan

    given = method.build_arguments(where)
    with open_sources([names], connection, selection, given, allow_incomplete=False) as (source,):
        arguments = resolve_arguments(given, [source])
        if isinstance(source, FileSource):
            explanation = source.compute_explanation(arguments)
            used = arguments | {"metric": explanation.result.metric or arguments.get("metric")}
            if omission := source.describe_omitted_options(given, used):
                raise InvalidRequestError(omission)
            source.print_partial_inputs()  # A pilot may be partial.
        else:
            explanation = source.client.get_explanation(source.name, **arguments)
    document = plan(
        explanation, difference, power=power, correlation=correlation, noise_share=noise_share
    )
    if as_json:
        print_json(document)
        return
    rows = [
        (
            f"{size.test_count:,}",
            str(size.repeat_count or "as before"),
            f"{size.branch_count:,}" if size.branch_count else "as before",
        )
        for size in document.sizes
    ]
    print_sections(
        f"To detect a difference of {difference:g} with probability {power:g}, "
        f"at a correlation of {correlation:g}, each run needs:",
        build_table(["Tests>", "Scores of each test>", "Branches>"], rows),
    )
