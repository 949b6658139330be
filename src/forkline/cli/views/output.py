"""Prints each document as JSON or as tables. Rich is loaded only for tables."""

from typing import TYPE_CHECKING

from forkline.cli.views.text import escape_text, print_json

if TYPE_CHECKING:
    from forkline.results import Explanation, Result


def print_result(result: "Result", as_json: bool) -> None:
    """Print a result."""
    if as_json:
        print_json(result)
    else:
        from forkline.cli.views.result_views import render_result
        from forkline.cli.views.terminal import print_sections

        print_sections(*render_result(result))


def print_explanation(explanation: "Explanation", as_json: bool) -> None:
    """Print an explanation."""
    if as_json:
        print_json(explanation)
    else:
        from forkline.cli.views.explanation_views import render_explanation
        from forkline.cli.views.terminal import print_sections

        print_sections(*render_explanation(explanation))


def print_outcome(message: str, document: object, as_json: bool) -> None:
    """Print the one-line outcome of a command."""
    if as_json:
        print_json(document)
    else:
        print(escape_text(message), flush=True)
