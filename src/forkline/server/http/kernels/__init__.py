"""The kernels that poll client sockets and serve ordinary submissions.

They may decline a request, but never judge it: the general path (`server_connection` and
`server.application`) produces every error. `tests/server/fuzz_requests.py` compares the two.
"""
