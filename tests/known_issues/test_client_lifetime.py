"""A client hangs after `fork`, fails at the exit of its process, and outlasts its deadline."""

import asyncio
import subprocess
import sys

from forkline import AsyncClient, ForklineError
from forkline.client.exchange import ApiRequest
from tests.client.conftest import paused_url
from tests.client.test_deadlines import DESCRIBE_RUN, PRELUDE
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

__all__ = ["paused_url"]


def assert_no_symptom(program, url, *symptoms):
    command = [sys.executable, "-c", PRELUDE + program, url]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert_correct(not any(item in process.stderr for item in symptoms), process.stderr)
    assert (process.returncode, process.stderr) == (0, "")


@xfail_with_trigger("the child inherits the lock of a module that the client's thread imports")
def test_call_ends_in_a_process_that_was_forked_during_an_import(start_node, has_trigger):
    program = f"""
has_begun, has_forked = threading.Event(), threading.Event()

def wait_for_fork(event, arguments):
    if event == "exec" and arguments[0].co_filename.endswith("run_selection.py"):
        has_begun.set()
        has_forked.wait({5 * has_trigger})

def find_runs():
    client.find_runs(["r1"])
    has_begun.set()

sys.addaudithook(wait_for_fork)
thread = threading.Thread(target=find_runs)
thread.start()
has_begun.wait() if {has_trigger} else thread.join()
if (pid := os.fork()) == 0:
    has_forked.set()
    faulthandler.dump_traceback_later({3 if has_trigger else 60}, exit=True)
    find_runs()
    os._exit(0)
has_forked.set()
sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
"""
    assert_no_symptom(program, start_node(DESCRIBE_RUN).url, "Timeout (", "partially initialized")


@xfail_with_trigger("`asyncio.to_thread` needs an executor, which Python has shut down")
def test_run_with_a_roster_is_created_after_the_main_thread_has_returned(start_node, has_trigger):
    program = f"""
def create_run():
    threading.main_thread().join()
    client.create_run("r1", roster={["w1"] if has_trigger else None})

threading.Thread(target=create_run).start()
"""
    assert_no_symptom(program, start_node(DESCRIBE_RUN).url, "RuntimeError")


@xfail_with_trigger("the size of a commit extends its deadline, also if no node answers")
def test_large_commit_to_a_paused_node_ends_at_its_deadline(paused_url, has_trigger):
    async def commit():
        seconds = 60 * has_trigger
        request = ApiRequest("POST", "/v1/runs/r1/commit", b"{}", processing_seconds=seconds)
        async with AsyncClient(paused_url, timeout_seconds=0.5) as client:
            call = asyncio.wait_for(client._get_session().send(request), 3 if has_trigger else 60)
            [error] = await asyncio.gather(call, return_exceptions=True)
        return error

    error = asyncio.run(commit())
    assert isinstance(error, TimeoutError | ForklineError)
    assert_correct(isinstance(error, ForklineError), repr(error))
