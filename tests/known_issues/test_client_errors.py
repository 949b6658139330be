"""A client raises no error that is not a `ForklineError`."""

import contextlib

import pytest

from forkline import Client, ForklineError
from tests.client.test_deadlines import DESCRIBE_RUN
from tests.client.test_process_lifetime import run_program
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger


@xfail_with_trigger("some arguments are used before they are validated")
@pytest.mark.parametrize(
    ("call", "valid_value", "invalid_value"),
    [
        (lambda client, value: client.submit_many("r1", value), [], None),
        (lambda client, value: client.submit_many("r1", [], concurrency=value), 3, "3"),
        (lambda client, value: client.find_runs(value), ["r1"], 5),
        (lambda client, value: client.remove_node(value), "n3", 3),
    ],
    ids=["records", "concurrency", "run_ids", "node_name"],
)
def test_invalid_argument_raises_a_forkline_error(
    start_node, call, valid_value, invalid_value, has_trigger
):
    client = Client(start_node(DESCRIBE_RUN).url)
    with client, expect_no_error(Exception), contextlib.suppress(ForklineError):
        call(client, invalid_value if has_trigger else valid_value)


@xfail_with_trigger("without a thread, the client's loop cannot run inside the caller's loop")
def test_first_call_works_inside_an_event_loop_at_exit(start_node, has_trigger):
    program = f"""
import asyncio, warnings

def refuse_thread(thread):  # as Python 3.12 does once the main thread has returned
    raise RuntimeError

async def get_run():
    try:
        print(Client(url).get_run("r1").run_id)
    except RuntimeError:
        print("RuntimeError")

warnings.simplefilter("ignore", RuntimeWarning)  # of the coroutine that never ran
if {has_trigger}:
    threading.Thread.start = refuse_thread
asyncio.run(get_run())
sys.stdout.flush()
os._exit(0)
"""
    output = run_program(program, start_node(DESCRIBE_RUN).url)
    assert_correct(output == {"r1"}, output)
