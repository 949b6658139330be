"""A handler that blocks on a log record of the client does not prevent the process's exit."""

import subprocess
import sys

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

PROGRAM = """
import faulthandler, logging, sys, threading, time
from forkline.client.sync_client import _get_loop
handler, has_logged = logging.Handler(), threading.Event()
handler.emit = lambda record: (has_logged.set(), time.sleep(int(sys.argv[1])))
logging.getLogger().addHandler(handler)
_get_loop().call_soon_threadsafe(logging.getLogger("forkline.client.delivery").warning, "retry")
has_logged.wait()
faulthandler.dump_traceback_later(15, exit=True)
"""


@xfail_with_trigger("logging.shutdown waits for the handler's lock, which the log thread holds")
def test_process_exits_while_a_log_handler_blocks(has_trigger):
    command = [sys.executable, "-c", PROGRAM, "3600" if has_trigger else "0"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert_correct(process.returncode == 0, process.stderr)
