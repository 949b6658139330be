"""An argument of the wrong type raises a `ForklineError`."""

import contextlib
import inspect

import numpy as np
import pytest

from forkline import AsyncClient, Client, ForklineError, InvalidRequestError
from forkline.client.client_options import ClientArguments
from tests.client.client_calls import build_calls, call_method
from tests.client.scripted_node import reply_with_problem

INVALID_VALUES = [None, 5, 1.5, "3", b"x", [5], [[5]], {"a": []}, object(), "\ud800", np.array(3)]
# Only Forkline's own commands call these, with objects of its internal types.
INTERNAL_PREFIXES = ("submit_batch", "restore_", "begin_restore", "finish_restore", "upload_")
INTERNAL_PREFIXES += ("list_segments", "list_changes")


def list_keywords(name, positional_count):
    parameters = list(inspect.signature(getattr(AsyncClient, name)).parameters.values())
    for parameter in parameters[1 + positional_count :]:
        if parameter.kind == parameter.VAR_KEYWORD:
            yield from parameter.annotation.__args__[0].__annotations__
        else:
            yield parameter.name


@pytest.mark.parametrize(
    "name", [name for name in build_calls("r1") if not name.startswith(INTERNAL_PREFIXES)]
)
def test_method_raises_only_forkline_errors(start_node, name):
    arguments, options = build_calls("r1")[name]
    with Client(start_node(reply_with_problem(404, "run_not_found")).url) as client:
        for value in INVALID_VALUES:
            for index in range(len(arguments)):
                with contextlib.suppress(ForklineError):
                    changed = [*arguments[:index], value, *arguments[index + 1 :]]
                    call_method(client, name, changed, options)
            for keyword in list_keywords(name, len(arguments)):
                with contextlib.suppress(ForklineError):
                    call_method(client, name, arguments, options | {keyword: value})


@pytest.mark.parametrize(
    "name", ["urls", *(x for x in ClientArguments.__annotations__ if not x.startswith("use_"))]
)
@pytest.mark.parametrize("value", [[5], {5: 5}, object()], ids=["list", "dict", "object"])
def test_invalid_option_is_named(name, value):
    with pytest.raises(InvalidRequestError, match=name):
        Client(**{"urls": "http://127.0.0.1:1", name: value})
