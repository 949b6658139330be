"""Every method works after `fork` and at the exit of its process, and ends at its deadline."""

import asyncio
import contextlib
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from forkline import AsyncClient, Client, ForklineError, UnavailableError
from forkline.client import delivery, flow_control, record_spool
from forkline.client.exchange import ApiRequest
from tests.client.client_calls import METHOD_NAMES, build_calls, call_method
from tests.client.scripted_node import encode_reply, reply_with_problem
from tests.client.test_client_install import run_restricted
from tests.client.test_deadlines import DESCRIBE_RUN, PRELUDE

CALL_ALL_METHODS = """
import warnings
from forkline import ForklineError
from tests.client.client_calls import build_calls, call_method

def call_all_methods():
    client = Client(url)
    for name, call in calls.items():
        try:
            call_method(client, name, *call)
            print(name)
        except ForklineError:
            pass

warnings.filterwarnings("ignore", category=UserWarning)  # of the missing score
calls = build_calls(sys.argv[2])
"""
THREADED_METHODS = {"create_run", "summarize_tests", "export_scores"}
LARGE_COMMIT = ApiRequest("POST", "/v1/runs/r1/commit", b"{}", processing_seconds=60)


def run_program(program, *arguments):
    """Return the words of the standard output. The program must print no error."""
    process = subprocess.run(
        [sys.executable, "-c", PRELUDE + program, *arguments],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
        timeout=240,
        check=False,
    )
    assert (process.returncode, process.stderr) == (0, "")
    return set(process.stdout.split())


def test_call_ends_in_a_process_that_was_forked_during_an_import(start_node):
    program = """
has_begun, has_forked = threading.Event(), threading.Event()

def wait_for_fork(event, arguments):
    if event == "exec" and arguments[0].co_filename.endswith("run_selection.py"):
        has_begun.set()
        has_forked.wait(2)

sys.addaudithook(wait_for_fork)
client = Client(url)
threading.Thread(target=client.find_runs, args=[["r1"]]).start()
has_begun.wait()
if (pid := os.fork()) == 0:
    has_forked.set()
    faulthandler.dump_traceback_later(60, exit=True)
    client.find_runs(["r1"])
    os._exit(0)
has_forked.set()
sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
"""
    run_program(program, start_node(DESCRIBE_RUN).url)


def test_no_method_imports_a_module_without_the_fork_lock(cluster, run_id):
    program = """
from forkline.client.fork_guard import FORK_LOCK

class ImportChecker:
    def find_spec(self, name, path, target=None):
        if not FORK_LOCK._is_owned():
            print(name, "is imported without the lock", file=sys.stderr)

sys.meta_path.insert(0, ImportChecker())
call_all_methods()
"""
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    assert run_program(CALL_ALL_METHODS + program, url, run_id) >= THREADED_METHODS


@pytest.mark.parametrize(
    "program",
    [
        "atexit.register(call_all_methods)",
        "join_main = threading.main_thread().join\n"
        "threading.Thread(target=lambda: join_main() or call_all_methods()).start()",
        # as Python 3.12 does once the main thread has returned
        "def refuse(_): raise RuntimeError\nthreading.Thread.start = refuse\ncall_all_methods()",
    ],
    ids=["atexit", "thread", "no_new_threads"],
)
def test_every_method_works_after_the_main_thread_has_returned(cluster, run_id, program):
    assert run_program(CALL_ALL_METHODS + program, cluster.urls[0], run_id) >= THREADED_METHODS


def test_export_that_began_before_a_fork_continues_only_in_the_parent(cluster, client, run_id):
    program = """
from forkline import UnavailableError

chunks = Client(url).export_ndjson(sys.argv[2])
line_count = next(chunks).count(b"\\n")
if (pid := os.fork()) == 0:
    faulthandler.dump_traceback_later(60, exit=True)
    try:
        list(chunks)
    except UnavailableError:
        print("refused", flush=True)
    os._exit(0)
os.waitpid(pid, 0)
faulthandler.dump_traceback_later(60, exit=True)
print(line_count + sum(chunk.count(b"\\n") for chunk in chunks))
"""
    client.create_run(run_id)
    fields = {"scores": {"t1": 1}, "metadata": {"log": "x" * 50_000}}
    client.submit_many(run_id, [fields | {"worker_id": f"w{index}"} for index in range(200)])
    assert run_program(program, cluster.urls[0], run_id) == {"refused", "200"}


def test_every_method_ends_at_its_deadline(paused_url):
    def call_paused_node(name):
        client = Client(paused_url, timeout_seconds=0.5, reduce_timeout_seconds=0.5)
        with client, pytest.raises(ForklineError, match=r"failed after \d\d?\.\d s"):
            call_method(client, name, *calls[name])

    calls = build_calls("r1")
    with ThreadPoolExecutor(len(calls)) as executor:
        list(executor.map(call_paused_node, METHOD_NAMES))


async def send_large_commit(url, timeout_seconds):
    async with AsyncClient(url, timeout_seconds=timeout_seconds) as client:
        return await asyncio.wait_for(client._get_session().send(LARGE_COMMIT), 30)


def test_large_commit_to_a_paused_node_ends_at_its_deadline(paused_url):
    with pytest.raises(UnavailableError):
        asyncio.run(asyncio.wait_for(send_large_commit(paused_url, 0.5), 3))


@pytest.mark.parametrize("keeps_answering", [True, False])
def test_large_commit_outlasts_its_deadline_only_while_its_node_answers(
    start_node, keeps_answering
):
    def handle_request(request):
        if request.method == "POST":
            time.sleep(delivery.PROCESSING_SILENCE_SECONDS + (4 if keeps_answering else 60))
            return encode_reply(204, b"", "Forkline-Cluster-Id: 0123\r\n")
        probes.append(request)
        return encode_reply(200, {"status": "ok"}) if keeps_answering or len(probes) < 3 else b""

    node, probes = start_node(), []
    node.handle = handle_request
    with contextlib.nullcontext() if keeps_answering else pytest.raises(UnavailableError):
        asyncio.run(send_large_commit(node.url, 3))


@pytest.mark.parametrize(("status", "code"), [(503, "unavailable"), (429, "overloaded")])
def test_large_commit_is_retried_past_its_deadline_while_its_node_refuses(
    start_node, monkeypatch, status, code
):
    def handle_request(request):
        if request.method != "POST":
            return b""  # Probes fail, so only the refusals can extend the deadline.
        commit_times.append(request.received_at)
        if request.received_at < commit_times[0] + 2 * timeout_seconds:
            return reply_with_problem(status, code)(request)
        return encode_reply(204, b"", "Forkline-Cluster-Id: 0123\r\n")

    # The congestion window pauses for longer than the backoff, so each retry waits for a slot.
    monkeypatch.setattr(delivery, "draw_backoff_seconds", lambda *_: 0.0)
    monkeypatch.setattr(flow_control, "draw_backoff_seconds", lambda *_: 0.5)
    node, commit_times, timeout_seconds = start_node(), [], 2
    node.handle = handle_request
    asyncio.run(send_large_commit(node.url, timeout_seconds))


def test_refusals_extend_a_large_commit_only_up_to_its_limit(start_node, monkeypatch):
    monkeypatch.setattr(delivery, "PROCESSING_DEADLINE_MULTIPLE", 0.01)
    node = start_node(reply_with_problem(503, "unavailable"))
    with pytest.raises(UnavailableError):
        asyncio.run(send_large_commit(node.url, 1))


def test_failure_of_a_temporary_file_is_a_forkline_error(start_node, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
    monkeypatch.setattr(record_spool, "MAX_MEMORY_BYTES", 1)
    spool, client = record_spool.ByteSpool(), Client(start_node(DESCRIBE_RUN).url)
    with contextlib.closing(spool), pytest.raises(ForklineError, match="TMPDIR"):
        spool.append(b"record")
    with client, pytest.raises(ForklineError, match="TMPDIR"):
        client.summarize_tests(["r1"])


@pytest.mark.parametrize("method_name", ["export_scores", "summarize_tests"])
def test_analysis_in_a_client_install_names_the_missing_package(refusing_url, method_name):
    program = f"import forkline; forkline.Client(sys.argv[1]).{method_name}(['r1'])"
    error = run_restricted(program, refusing_url).stderr.splitlines()[-1]
    assert error.startswith(b"forkline.errors.")
    assert b"not forkline-client" in error


def test_first_call_works_inside_an_event_loop_at_exit(start_node):
    program = """
import asyncio

def refuse_thread(thread):  # as Python 3.12 does once the main thread has returned
    raise RuntimeError

async def get_run():
    loop = asyncio.get_running_loop()
    with Client(url) as client:
        print(client.get_run("r1").run_id)
    await asyncio.sleep(0.01)
    assert asyncio.get_running_loop() is loop

threading.Thread.start = refuse_thread
asyncio.run(get_run())
"""
    assert run_program(program, start_node(DESCRIBE_RUN).url) == {"r1"}
