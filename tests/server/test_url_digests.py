"""The check of a new client's URLs costs no fast path, and the fast path does not skip it."""

from tests.server.harness import encode_submission, make_record


def test_only_accepted_digests_take_the_fast_path(server):
    def get_status(digests):
        client = server.connect()
        client.send(encode_submission(make_record(), b"Forkline-Url-Digests: %b\r\n" % digests))
        return client.read_response()[0]

    known_digests = {"00000a", "00000b"}
    server.http.application._list_unknown_digests = lambda digests: [*{*digests} - known_digests]
    assert [get_status(b"00000a,00000b") for _ in range(3)] == [200] * 3
    assert server.converted_count >= 2
    assert [get_status(b"00000a,00000c") for _ in range(3)] == [421] * 3
    known_digests.add("00000c")
    assert get_status(b"00000a,00000c") == 200
    assert len(server.services.submissions) == 4
