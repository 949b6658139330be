"""A local cluster's choice of ports, and its polling of its processes."""

import os
import signal
import sys
from contextlib import suppress
from urllib.parse import urlsplit

from forkline.errors import ConfigurationError
from forkline.node import local_cluster
from forkline.node.listeners import reserve_port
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


def test_free_port_of_a_node_is_not_the_stored_metadata_port(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1, data_directory=tmp_path)
    stored_port = urlsplit(cluster.metadata.urls[0]).port
    cluster.stop()

    def prefer_stored_port(host, port):
        try:
            return reserve_port(host, stored_port)
        except ConfigurationError:
            return reserve_port(host, port)

    monkeypatch.setattr(local_cluster, "reserve_port", prefer_stored_port)
    assert urlsplit(start_cluster(1, data_directory=tmp_path).urls[0]).port != stored_port
