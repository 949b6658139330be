"""Refuses the command lines that a script's unset or repeated variable produces."""

from typing import Any

import typer
from typer.core import TyperCommand, TyperOption


class CheckedCommand(TyperCommand):
    """A command that takes no empty argument, and no two values of a single-valued option.

    The parser would read an empty path as the working directory, and keep an option's last value.
    """

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        if not ctx.resilient_parsing:  # as during shell completion
            self._check_arguments(args)
        return super().parse_args(ctx, args)

    def _check_arguments(self, arguments: list[str]) -> None:
        options = {
            name: option
            for option in self.params
            if isinstance(option, TyperOption) and not option.is_flag
            for name in option.opts
        }
        remaining, values = iter(arguments), dict[TyperOption, str]()
        for argument in remaining:
            name, separator, attached = argument.partition("=")
            option = options.get(name)
            value = argument if option is None else attached if separator else next(remaining, None)
            if value is not None and not value.strip():
                subject = f"the value of {name}" if option else "an argument"
                raise typer.BadParameter(f"{subject} must not be empty, got {value!r}")
            # An option with a variable is a setting, whose earlier value is meant as a default.
            is_single = option and not (option.multiple or option.envvar)
            if option and is_single and value and values.setdefault(option, value) != value:
                raise typer.BadParameter(f"{name} is both {values[option]!r} and {value!r}")
