"""The kernels that poll client sockets and serve ordinary submissions.

They may decline a request, but never judge it: the general path (`connection`, `application`)
produces every error. `tests/server/fuzz_requests.py` compares the two.
"""
