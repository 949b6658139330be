"""Faults that a scrub or a readiness probe does not report."""

import asyncio
import ssl
from contextlib import closing

import trustme

from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata import endpoints, etcd_messages
from forkline.settings import TlsSettings
from forkline.storage.sorted_table import SqliteTable
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("a scrub reads the entries, and no free page")
def test_scrub_finds_a_damaged_free_list(tmp_path, has_trigger):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write({"runs/a": b"sealed"})
    content = bytearray(path.read_bytes())
    page_size, trunk_number = int.from_bytes(content[16:18]), int.from_bytes(content[32:36])
    assert trunk_number
    with closing(SqliteTable(path)) as table:
        table.scan("", "z", 10)
        offset = (trunk_number - 1) * page_size + 4 if has_trigger else content.index(b"sealed")
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(b"\x01")
        try:
            table.drop_caches()
            is_reported = not table.scan("", "z", 10)
        except CorruptDataError:
            is_reported = True
    assert_correct(is_reported, "the scrub passed")


@xfail_with_trigger("a rejected certificate looks like an outage of etcd")
def test_rejected_certificate_is_a_refusal(tmp_path, has_trigger):
    authority = trustme.CA()
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("127.0.0.1").configure_cert(context)
    context.verify_mode = ssl.CERT_REQUIRED if has_trigger else ssl.CERT_NONE
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")

    async def refuse_request(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        body = b"etcdserver: permission denied"
        writer.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))
        await reader.read()
        writer.close()

    async def get_error():
        async with await asyncio.start_server(refuse_request, "127.0.0.1", ssl=context) as server:
            url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            client = endpoints.Endpoints(
                [url], TlsSettings(ca_file=str(tmp_path / "ca.pem")), None, 30
            )
            try:
                await client.send_once(url, etcd_messages.RANGE_PATH, etcd_messages.Header())
            except UnavailableError as error:
                return error
            finally:
                await client.close()

    error = asyncio.run(get_error())
    assert_correct(isinstance(error, endpoints.MetadataAccessError), error)
