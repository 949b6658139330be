"""A 2xx reply counts only if a node has sent it."""

import pytest

from forkline import Client, ForklineError
from forkline.client import batches
from forkline.client.delivery import ClientSession
from forkline.client.node_selector import NodeSelector
from tests.client.scripted_node import encode_reply, reply_with, reply_with_stream
from tests.client.test_deadlines import DESCRIBE_RUN
from tests.client.test_retries import NO_HEDGING
from tests.client.test_worker_requests import build_inputs

FOREIGN_REPLIES = {
    "empty": encode_reply(200, b""),
    "no_content": encode_reply(204, b""),
    "object": encode_reply(200, {"status": "ok"}, "Content-Type: application/json\r\n"),
    "page": encode_reply(200, b"<html></html>\n", "Content-Type: text/html\r\n"),
}
CALLS = {
    "submit": lambda client: client.submit("r1", *build_inputs("a")),
    "export": lambda client: list(client.export_ndjson("r1")),
    "archive": lambda client: list(client.download_archive("r1")),
    "result": lambda client: client.export_result("r1"),
    "survey": lambda client: client.get_survey("r1"),
    "late_count": lambda client: client.count_late_records("r1"),
    "segments": lambda client: client.list_segments("0"),
    "pin": lambda client: client.pin_run("r1"),
    "promote": lambda client: client.promote_cluster(),
    "upload": lambda client: client.upload_archive("r1", "0", 0, b"x"),
}


@pytest.fixture(params=FOREIGN_REPLIES)
def foreign_url(request, start_node):
    server = start_node()
    server.handle = reply_with(FOREIGN_REPLIES[request.param])
    return server.url


@pytest.mark.parametrize("call_name", CALLS)
def test_reply_of_another_server_is_an_error(foreign_url, call_name):
    with Client(foreign_url) as client, pytest.raises(ForklineError, match="Forkline"):
        CALLS[call_name](client)


def test_commit_pin_and_export_pass_another_server(cluster, run_id, foreign_url, monkeypatch):
    async def send_to_foreign_url_first(session, request, deadline=None):
        is_first = request.path.endswith(("/commit", "/pin")) or request.method == "GET"
        urls[:] = [foreign_url] * (is_first and "request_id" not in request.path) + cluster.urls
        return await send(session, request, deadline)

    urls, send = [], ClientSession.send
    with Client(cluster.urls) as operator:
        operator.create_run(run_id)
        with monkeypatch.context() as patch:
            patch.setattr(batches, "MAX_BATCH_BYTES", 1)
            patch.setattr(ClientSession, "send", send_to_foreign_url_first)
            patch.setattr(NodeSelector, "order_urls", lambda *_: list(urls))
            with Client([*cluster.urls, foreign_url], use_run_nodes=False) as client:
                client.submit_many(run_id, build_inputs("aaa"))
                client.pin_run(run_id)
                assert len(list(client.export_records(run_id))) == 3
        assert operator.get_result(run_id).record_count == 3
        assert operator.get_run(run_id).is_pinned


def test_requests_for_documents_pass_another_server(cluster, run_id, foreign_url, monkeypatch):
    urls = [foreign_url, *cluster.urls]
    monkeypatch.setattr(NodeSelector, "order_urls", lambda *_: list(urls))
    with Client(urls, use_run_nodes=False) as client:
        client.create_run(run_id)
        client.submit_many(run_id, build_inputs("abc"))
        assert client.edit_labels(run_id, {"model": "m7"}).labels == {"model": "m7"}
        assert client.seal(run_id).record_count == 3
        assert client.export_result(run_id)
        assert client.get_survey(run_id).marked_gaps == []


@pytest.mark.parametrize("method_name", ["export_records", "export_scores", "summarize_tests"])
def test_malformed_line_of_an_export_is_a_forkline_error(start_node, method_name):
    is_stream = method_name == "export_records"
    node = start_node(*[DESCRIBE_RUN] * (not is_stream), reply_with_stream(b"text\n"))
    with Client(node.url, **NO_HEDGING) as client, pytest.raises(ForklineError, match="line"):
        list(getattr(client, method_name)("r1" if is_stream else ["r1"]))


@pytest.mark.parametrize("has_header", [False, True])
def test_anonymous_204_counts_only_if_the_header_is_always_removed(start_node, has_header):
    headers = "Forkline-Cluster-Id: 0123\r\n" * has_header
    health, node = encode_reply(200, {"status": "ok"}, headers), start_node()
    node.handle = lambda request: health if request.path == "/healthz" else encode_reply(204, b"")
    with Client(node.url) as client:
        if has_header:
            with pytest.raises(ForklineError, match="not from Forkline"):
                client.start_scrub()
        else:
            client.start_scrub()
