"""`forkline pool`: offline pooling."""

from typing import Annotated

import typer

from forkline.cli.import_selection import ImportSelection
from forkline.cli.method_selection import MethodSelection
from forkline.cli.options import AllowIncompleteFlag, Files, JsonFlag, Where
from forkline.cli.sources.roster_files import RosterPath, read_roster_file
from forkline.cli.views.output import print_explanation, print_result
from forkline.cli.views.text import print_diagnostic


def pool_files(
    files: Files,
    method: MethodSelection,
    selection: ImportSelection,
    where: Where = None,
    roster: RosterPath = None,
    explain: Annotated[bool, typer.Option("--explain", help="Say what sets the width.")] = False,
    allow_incomplete: AllowIncompleteFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Pool record files, eval logs or score tables without a cluster."""
    from forkline.cli.sources.file_source import FileSource
    from forkline.cli.sources.source_options import resolve_local_arguments

    given = method.build_arguments(where)
    options = selection.build_options(given, allow_incomplete)
    with FileSource(files, options, allow_unknown_gaps=True) as source:
        source.set_roster(read_roster_file(roster) if roster else None)
        arguments = resolve_local_arguments(given, [source])
        if explain:
            print_explanation(source.compute_explanation(arguments), as_json)
        else:
            print_result(source.compute_result(arguments), as_json)
        if omission := source.describe_omitted_options(given, arguments):
            print_diagnostic(omission, "warning")
        # This command decides nothing, and its result is marked as incomplete.
        source.check_complete(allow_incomplete=True)
