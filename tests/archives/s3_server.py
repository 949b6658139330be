"""moto's S3 server on loopback, behind a filter that can fail its requests."""

import logging
import os
import threading
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import httpx
import pytest
from moto.moto_server.werkzeug_app import create_backend_app
from obstore.store import from_url
from werkzeug.serving import make_server

from forkline.archives.tier.backup_segments import decode_segment
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.metadata.model import Run

CREDENTIALS = {
    "AWS_ACCESS_KEY_ID": "DUMMYKEYID",
    "AWS_SECRET_ACCESS_KEY": "dummysecretkey",
    "AWS_SESSION_TOKEN": "dummysessiontoken",
}
# S3's refusals echo parts of the request.
REFUSAL_BODY = f"<Error><Code>InvalidAccessKeyId</Code>{' '.join(CREDENTIALS.values())}</Error>"


class S3Server:
    """One bucket. `store` reaches it as the nodes do."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.refused_methods: set[str] = set()
        self.refused_read_prefixes: tuple[str, ...] = ()  # of keys below `url`
        self.refused_write_suffixes: tuple[str, ...] = ()  # of keys
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        self._application = create_backend_app("s3")
        self.server = make_server("127.0.0.1", 0, self._handle_request, threaded=True)
        self.endpoint = f"http://127.0.0.1:{self.server.port}"
        self.bucket_name = f"bucket-{uuid.uuid4().hex}"
        self.url = f"s3://{self.bucket_name}/forkline/runs"
        for name in [name for name in os.environ if name.startswith(("AWS_", "AZURE_"))]:
            monkeypatch.delenv(name)
        options = {"AWS_ENDPOINT": self.endpoint, "NO_PROXY": "*"}
        for name, value in (CREDENTIALS | options).items():
            monkeypatch.setenv(name, value)
        self.store = from_url(self.url, client_options={"allow_http": True})

    def list_archive_keys(self) -> list[str]:
        keys = (entry["path"] for entry in self.store.list().collect())
        return sorted(key for key in keys if key.endswith(".archive"))

    def read_saved_runs(self, cluster_id: str) -> list[Run]:
        """Return the values in all segments of a cluster."""
        runs = []
        for entry in self.store.list(ObjectLayout(cluster_id).segment_directory).collect():
            with suppress(FileNotFoundError):  # it was replaced after the listing
                runs += decode_segment(bytes(self.store.get(entry["path"]).bytes()))
        return runs

    def _handle_request(self, environment, start_response):
        self.is_responsive.wait()
        method = environment["REQUEST_METHOD"]
        key = environment["PATH_INFO"].removeprefix(self.url.removeprefix("s3:/") + "/")
        if (
            method in self.refused_methods
            or (method == "GET" and key.startswith(self.refused_read_prefixes))
            or (method == "PUT" and key.endswith(self.refused_write_suffixes))
        ):
            start_response("403 Forbidden", [("Content-Length", str(len(REFUSAL_BODY)))])
            return [REFUSAL_BODY.encode()]
        return self._application(environment, start_response)


@contextmanager
def run_s3_server(monkeypatch: pytest.MonkeyPatch) -> Iterator[S3Server]:
    """Also points the environment of this process and of its children at the server."""
    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = S3Server(monkeypatch)
    threading.Thread(target=server.server.serve_forever, args=[0.02], daemon=True).start()
    try:
        # moto loads its modules in the first request, which can exceed httpx's default of 5 s.
        url = f"{server.endpoint}/{server.bucket_name}"
        httpx.put(url, trust_env=False, timeout=120).raise_for_status()
        yield server
    finally:
        server.is_responsive.set()
        server.server.shutdown()
