"""An export through nginx with its default settings, which speaks HTTP/1.0 to the node."""

import json
import shutil
import socket
import subprocess
from contextlib import contextmanager, suppress

import httpx
import pytest

import forkline
from tests.cluster.helpers import TIMEOUT_SECONDS, generate_records, wait_until

RECORD_COUNT = 3000  # 40 MB, far more than the sockets between the node and the test can hold
NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; error_log error.log;
events {{}}
http {{
    access_log off;
    proxy_http_version 1.0;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    proxy_max_temp_file_size 0;  # or nginx could store the whole export before the node is killed
    server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {url}; }} }}
}}
"""

pytestmark = pytest.mark.skipif(not shutil.which("nginx"), reason="nginx is not on PATH")


@contextmanager
def run_nginx(directory, node_url):
    """Yield the URL of a proxy for `node_url`."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    configuration = directory / "nginx.conf"
    configuration.write_text(NGINX_CONFIGURATION.format(port=port, url=node_url))

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(["nginx", "-p", directory, "-c", configuration]) as process:
        try:
            wait_until(is_listening, "nginx listens")
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


def test_an_export_is_whole_or_fails(start_cluster, tmp_path):
    [node] = start_cluster(1).nodes
    [template] = generate_records(1, id_count=200)
    with forkline.Client(node.url) as client:
        client.create_run("run")
        client.submit_many("run", (template | {"worker_id": f"w{i}"} for i in range(RECORD_COUNT)))

    with (
        run_nginx(tmp_path, node.url) as url,
        forkline.Client(url, use_run_nodes=False) as client,
        httpx.Client(base_url=url, timeout=TIMEOUT_SECONDS, trust_env=False) as http,
    ):
        lines = http.get("/v1/runs/run/records").content.splitlines()
        assert len({json.loads(line)["worker_id"] for line in lines}) == RECORD_COUNT

        chunks = client.export_ndjson("run")
        next(chunks)
        with http.stream("GET", "/v1/runs/run/records") as response:
            assert response.status_code == 200
            node.kill()
            # nginx cannot tell the node's death from the end of the body, but the count does.
            assert response.headers["Forkline-Record-Count"] == str(RECORD_COUNT)
            with suppress(httpx.RemoteProtocolError):
                assert response.read().count(b"\n") < RECORD_COUNT
        with pytest.raises(forkline.UnavailableError, match="incomplete"):
            list(chunks)
