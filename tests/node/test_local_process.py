"""The launcher waits for as long as a node makes progress."""

from unittest.mock import Mock

import pytest

from forkline.errors import UnavailableError
from forkline.node import local_process


def test_wait_for_readiness_times_out_only_once_the_refusal_stops_changing(monkeypatch):
    monkeypatch.setattr(local_process, "READY_TIMEOUT_SECONDS", -1.0)
    node = Mock(is_ready=lambda: False, attach_log_tail=lambda error: error)
    node.read_refusal.side_effect = [b"3 archives", b"2 archives", b"2 archives"]
    with pytest.raises(UnavailableError, match="is not ready"):
        local_process.wait_until_ready([node])
    assert node.read_refusal.call_count == 3
