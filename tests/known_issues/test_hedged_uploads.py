"""An upload that progresses does not share its uplink with copies of itself."""

import socket
import threading
from http.server import ThreadingHTTPServer

import msgspec

from forkline import Client
from forkline.client import delivery
from forkline.client.batches import RequestBatch
from forkline.settings import GIB, MIB
from tests.client.test_cluster_identity import build_alias
from tests.client.test_deadlines import SlowUploadHandler
from tests.client.test_half_open_connections import RECORD
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


class UploadCountingHandler(SlowUploadHandler):
    def do_POST(self):  # noqa: N802
        self.server.upload_paths.append(self.path)
        super().do_POST()


@xfail_with_trigger("the hedge delay depends on the size of a body, not on its progress")
def test_upload_that_progresses_is_not_hedged(monkeypatch, has_trigger):
    if has_trigger:  # The upload is then far slower than the nominal rate.
        monkeypatch.setattr(delivery, "NOMINAL_UPLOAD_BYTES_PER_SECOND", GIB)
    batch = RequestBatch(msgspec.json.encode(RECORD.to_dict()).ljust(32 * MIB), 1)
    with ThreadingHTTPServer(("127.0.0.1", 0), UploadCountingHandler) as server:
        server.received_sizes, server.upload_paths = [], []
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, MIB // 4)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        try:
            with Client(
                [url, build_alias(url)], use_run_nodes=False, timeout_seconds=120
            ) as client:
                client.submit_batch("r1", batch)
        finally:
            server.shutdown()
    assert_correct(len(server.upload_paths) == 1, f"the uploads are {server.upload_paths}")
