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
        names = {name for item in self.params for name in item.opts if name.startswith("--")}
        remaining, values = iter(arguments), dict[TyperOption, str]()
        for argument in remaining:
            name, separator, attached = argument.partition("=")
            option = options.get(name)
            value = argument if option is None else attached if separator else next(remaining, None)
            if option and not separator and value and value.partition("=")[0] in names:
                raise typer.BadParameter(f"{name} needs a value, got the option {value!r}")
            # The index column that pandas writes has an empty name.
            if value is not None and not value.strip() and name != "--test-column":
                subject = f"the value of {name}" if option else "an argument"
                raise typer.BadParameter(f"{subject} must not be empty, got {value!r}")
            # An option with a variable is a setting, whose earlier value is meant as a default.
            is_single = option and not (option.multiple or option.envvar)
            if option and is_single and value and values.setdefault(option, value) != value:
                raise typer.BadParameter(f"{name} is both {values[option]!r} and {value!r}")
