"""obstore against an S3 server, and the errors that reach logs and statuses."""

import asyncio
import random
import threading
import time
import traceback
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from forkline.archives.tier.object_store import MissingObjectError
from forkline.archives.tier.remote_object_store import PART_BYTES, RemoteObjectStore
from forkline.backup.bucket_store import BucketStore
from forkline.errors import ConfigurationError, ObjectStoreError, UnavailableError
from forkline.node.configuration import validate_settings
from forkline.settings import MIB, NodeSettings
from forkline.utils import buckets
from tests.archives.s3_server import CREDENTIALS, run_s3_server


@pytest.fixture
def bucket(monkeypatch):
    with run_s3_server(monkeypatch) as server:
        yield server


async def read_content(store, key):
    return b"".join([chunk async for chunk in store.read_object(key)])


def test_objects_are_written_listed_read_and_deleted(bucket):
    store, large_content = RemoteObjectStore(bucket.url), random.Random(0).randbytes(PART_BYTES + 9)

    async def iterate_chunks():
        yield large_content[:100]
        yield large_content[100:]

    async def use_store():
        await store.write_object("run/1/small", b"content")
        await store.write_object("run/10/large", iterate_chunks())
        assert await store.list_keys("run/1") == ["run/1/small"]
        assert await read_content(store, "run/1/small") == b"content"
        assert await read_content(store, "run/10/large") == large_content
        for _ in range(2):
            await store.delete_object("run/1/small")
        assert await store.list_keys("run") == ["run/10/large"]
        with pytest.raises(MissingObjectError):
            await read_content(store, "run/1/small")

    asyncio.run(use_store())


def test_upload_whose_source_fails_leaves_no_object(bucket):
    async def iterate_chunks():
        yield b"first chunk"
        raise UnavailableError("the archive was removed")

    with pytest.raises(UnavailableError):
        asyncio.run(RemoteObjectStore(bucket.url).write_object("a.archive", iterate_chunks()))
    assert bucket.list_archive_keys() == []


def test_credential_with_a_line_break_fails_the_request_and_not_the_replica(bucket, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "DUMMYKEYID\n")
    with pytest.raises(ObjectStoreError, match="line break"):
        asyncio.run(RemoteObjectStore(bucket.url).write_object("key", b""))


@pytest.mark.parametrize("provider", ["s3", "az"])
def test_refusal_names_its_status_and_no_credential(bucket, monkeypatch, provider):
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "account")
    monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", bucket.endpoint)
    monkeypatch.setenv("AZURE_STORAGE_SAS_KEY", "sv=1&sig=dummysignature")
    store = RemoteObjectStore(f"{provider}://{bucket.bucket_name}")
    bucket.refused_methods = {"GET", "PUT", "POST", "DELETE"}
    for send_request in (
        lambda: store.write_object("key", b""),
        lambda: read_content(store, "key"),
        lambda: store.list_keys("key"),
        lambda: store.delete_object("key"),
    ):
        with pytest.raises(ObjectStoreError, match="403, InvalidAccessKeyId") as raised:
            asyncio.run(send_request())
        text = "".join(traceback.format_exception(raised.value))
        assert [s for s in (*CREDENTIALS.values(), "dummysignature") if s in text] == []


@pytest.mark.parametrize(
    "url",
    ["s3://id:hunter2@bucket", "az://bucket?sig=hunter2", "file:///a", "bucket", "s3://b/../a"],
)
def test_invalid_url_is_refused_without_its_value(url):
    settings = NodeSettings(
        name="n", data_directory="d", metadata_urls=("http://127.0.0.1:1",), object_store_url=url
    )
    with pytest.raises(ConfigurationError, match="object_store_url must be") as raised:
        validate_settings(settings)
    assert "hunter2" not in str(raised.value)


class SlowUploadHandler(BaseHTTPRequestHandler):
    def do_PUT(self):
        remaining_bytes = int(self.headers["Content-Length"])
        while remaining_bytes and (data := self.rfile.read(min(remaining_bytes, MIB // 16))):
            remaining_bytes -= len(data)
            time.sleep(0.02)
        self.send_response(200)
        self.send_header("ETag", "1")
        self.send_header("Content-Length", "0")
        self.end_headers()


@pytest.mark.parametrize("is_backup", [False, True])
def test_upload_may_take_longer_than_the_idle_timeout(tmp_path, monkeypatch, is_backup):
    path = tmp_path / "archive"
    path.write_bytes(bytes(4 * MIB))  # takes at least 1.28 s
    monkeypatch.setattr(buckets, "IDLE_TIMEOUT", timedelta(seconds=0.5))
    monkeypatch.setattr(buckets, "MAX_RETRY_COUNT", 0)
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowUploadHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
            monkeypatch.setenv(name, "dummy")
        try:
            if is_backup:
                BucketStore("s3://bucket/backup").add_file(path, "archive")
            else:
                asyncio.run(RemoteObjectStore("s3://bucket").write_object("a", path.read_bytes()))
        finally:
            server.shutdown()


def test_marker_of_a_directory_is_not_listed(bucket, monkeypatch):
    async def list_entries(store, directory, chunk_size):
        yield [{"path": directory}, {"path": f"{directory}/key"}]

    monkeypatch.setattr("obstore.list", list_entries)
    assert asyncio.run(RemoteObjectStore(bucket.url).list_keys("holds")) == ["holds/key"]
