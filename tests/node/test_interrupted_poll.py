"""A signal handler raises an exception while a local cluster polls its processes."""

import os
import signal
import sys
from contextlib import suppress

from forkline.node.local_process import LocalProcess


def exit_after_lock_acquisition(frame, event, function):
    if event == "c_return" and function.__name__ == "acquire":
        raise SystemExit(0)


def test_exit_is_noticed_after_an_interrupted_poll(tmp_path):
    process = LocalProcess("sleep", "", tmp_path, ["sleep", "600"], tmp_path / "log", "")
    process.start()
    with suppress(SystemExit):
        sys.setprofile(exit_after_lock_acquisition)
        process.is_running()
    sys.setprofile(None)

    process.send_signal(signal.SIGKILL)
    os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)

    assert not process.is_running()
    assert process.wait_for_exit() == -signal.SIGKILL
