"""The memory that the socket kernels share with Python: one NumPy structure, passed as a pointer.

Each member is an array with its own bounds. The system maps only the pages that are used.
"""

from typing import Any, TypeAlias

import numpy as np

from forkline.records.kernels.sha256_kernels import BLOCK_SIZE
from forkline.records.kernels.workspace import GUARD_SIZE, allocate_array
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.server.http.kernels.system_calls import EVENT_SIZE

PollState: TypeAlias = Any  # in a kernel: element 0 of `allocate_poll_state()`

MAX_DESCRIPTOR_COUNT = 2**20
# The kernels decline a request past one of these limits.
MAX_HEAD_SIZE = 4096
MAX_KEY_SIZE = 1024
MAX_TOKEN_SIZE = 512
MAX_REQUEST_SIZE = 2 * 2**20
MAX_STORED_SIZE = 4 * 2**20
MAX_RECORD_COUNT = 1024
MAX_CHUNK_COUNT = 4096
# A poll ends at one of these.
MAX_POLL_EVENTS = 4096
MAX_POLL_ACCEPTS = 1024
MAX_POLL_TLS_ACCEPTS = 128  # fewer, because each calls Python to queue its handshake
MAX_POLL_REQUESTS = 2048
# The converted requests of successive polls are *held* until Python takes them, or up to these.
MAX_HELD_RECORDS = 2048
MAX_HELD_SIZE = 2 * 2**20
MAX_TEMPLATE_COUNT = 8192
MAX_HEADER_NAME_COUNT = 16
DIGEST_SIZE = 32

# The states of a connection. Python does all I/O of a GENERAL one.
CLOSED, RECEIVING, DEFERRED, SUBMITTED, GENERAL = range(5)
# Why a connection became GENERAL, in the upper bits of an event's mask.
HAS_UNKNOWN_HEAD, IS_PAST_LIMIT = 1 << 32, 1 << 33
# A ticket is a request that waits for its response: its descriptor, and then its record IDs.
TICKET_HEADER_SIZE = 4
# The columns of `groups`. The requests of a group have the same first three, and share one
# submission and one response template.
RUN, IS_LAST, RECORDS_EACH, REQUEST_COUNT, BODY_SIZE, TICKETS_END, BUFFERS_END = range(7)
# The columns of `requests`.
DESCRIPTOR, GROUP, STORED_OFFSET = range(3)

_CONNECTION = np.dtype(
    [
        ("state", np.int8),
        ("is_registered", np.bool_),  # with epoll
        ("is_queued", np.bool_),  # the descriptor is in `queue`; this outlives the connection
        ("is_readable", np.bool_),  # it may have input that no further event will report
        ("has_hangup", np.bool_),
        ("has_responded", np.bool_),
        ("run", np.int32),  # of a DEFERRED request
        ("input_address", np.int64),  # of received bytes that are not converted, from `realloc`
        ("input_size", np.int32),
        ("input_capacity", np.int32),
        ("charged_size", np.int64),  # its part of `buffered_bytes`
        ("idle_tick", np.int64),  # of the accept or the last response
        ("request_tick", np.int64),  # of the first byte of the input
        ("queued_ns", np.int64),
    ],
    align=True,
)
# What the general path decided for all heads with one key: see `request_scanner`.
_TEMPLATE = np.dtype(
    [
        ("key_hash", np.int64),
        ("key_size", np.int32),
        ("run", np.int32),
        ("encoding_index", np.int8),  # in CONTENT_ENCODINGS, or -1
        ("is_last", np.bool_),
        ("expects_continue", np.bool_),
    ],
    align=True,
)
_RUN = np.dtype(
    [
        ("round", np.int64),  # in which the run used `spent_ns`
        ("spent_ns", np.int64),
        ("refused_until_ns", np.int64),  # all of its requests
        ("shed_until_ns", np.int64),  # its requests past the quantum
        ("group", np.int32),  # its last row of `groups`; may be stale
    ],
    align=True,
)
_INTEGERS = (
    *("epoll", "listener", "max_connections", "header_name_count", "hash_seed"),
    *("target_delay_ns", "max_delay_ns", "burst_ns", "tick", "max_buffered_bytes"),
    *("connection_count", "descriptor_end", "buffered_bytes", "submitted_count"),
    *("reused_count",),  # SUBMITTED connections that have responded before
    *("queue_start", "queue_length", "round", "round_length", "quantum_ns"),
    *("backlog_ns", "polled_ns"),
    *("longest_wait_ns", "shed_until_ns"),  # of the last poll; the latest of any run
    *("handoff_count", "group_count", "request_count", "record_count", "stored_size"),
    *("hashed_count", "hashed_size"),  # of the first held records, which have their IDs
    *("template_count", "key_size", "key_hash", "expires_at"),
    # Addresses from `KernelCallbacks`. Those of TLS are 0 on a plain listener.
    *("decompress_callback", "tls_receive_callback", "tls_send_callback", "tls_close_callback"),
)
_MAX_RECORDS = MAX_HELD_RECORDS + MAX_RECORD_COUNT
_ARRAYS = {
    "scratch": (np.uint8, 16),
    "header_names": (np.uint8, (MAX_HEADER_NAME_COUNT, 32)),
    "key": (np.uint8, MAX_KEY_SIZE + 8),
    "inner_message": (np.uint8, BLOCK_SIZE + MAX_TOKEN_SIZE),  # of a token's HMAC
    "outer_message": (np.uint8, BLOCK_SIZE + DIGEST_SIZE),
    "previous_inner_message": (np.uint8, BLOCK_SIZE + MAX_TOKEN_SIZE),  # under the previous secret
    "previous_outer_message": (np.uint8, BLOCK_SIZE + DIGEST_SIZE),
    "digest": (np.uint8, DIGEST_SIZE + 1),  # and a zero, which completes the last base64 digit
    "claims": (np.uint8, MAX_TOKEN_SIZE),
    "events": (np.uint8, MAX_POLL_EVENTS * EVENT_SIZE),
    "handoffs": (np.int64, (MAX_POLL_EVENTS + MAX_POLL_ACCEPTS + MAX_POLL_REQUESTS, 2)),
    "refusal_counts": (np.int64, 2),
    "refusals": (np.uint32, (2, MAX_POLL_REQUESTS)),  # the last poll's tickets, by IS_LAST
    "requests": (np.int32, (MAX_HELD_RECORDS, 3)),
    "groups": (np.int64, (MAX_HELD_RECORDS, 7)),
    "buffer_ranges": (np.int64, (MAX_HELD_RECORDS, 2)),  # each request's records in `stored`
    "tickets": (np.uint8, MAX_HELD_RECORDS * TICKET_HEADER_SIZE + _MAX_RECORDS * RECORD_ID_SIZE),
    "response": (np.uint8, 2**17),
    "buckets": (np.int16, 4 * MAX_TEMPLATE_COUNT),  # a row of `templates` + 1, or 0
    "templates": (_TEMPLATE, MAX_TEMPLATE_COUNT),
    "keys": (np.uint8, (MAX_TEMPLATE_COUNT, MAX_KEY_SIZE)),
    "runs": (_RUN, MAX_TEMPLATE_COUNT),
    "received": (np.uint8, 2 * MAX_REQUEST_SIZE),
    "body": (np.uint8, MAX_REQUEST_SIZE),  # the content of a chunked body
    "decompressed": (np.uint8, MAX_REQUEST_SIZE),
    "stored": (np.uint8, MAX_HELD_SIZE + MAX_STORED_SIZE),
    "queue": (np.int32, MAX_DESCRIPTOR_COUNT),  # a ring of descriptors
    "connections": (_CONNECTION, MAX_DESCRIPTOR_COUNT),
}
_DTYPE = np.dtype(
    [
        *((name, np.int64) for name in _INTEGERS),
        ("unix_time", np.float64),
        ("max_refusal_ratio", np.float64),
        ("max_refusal_credit", np.float64),
        ("refusal_credit", np.float64),  # how many requests may be refused for their delay
        ("expiry_margin_seconds", np.float64),
        *(
            field
            for name, description in _ARRAYS.items()
            for field in [(name, *description), (f"{name}_guard", np.uint8, GUARD_SIZE)]
        ),
        ("is_listener_ready", np.bool_),
        ("has_signing_key", np.bool_),
    ],
    align=True,
)


def allocate_poll_state() -> Any:
    """Return an array of one zeroed state."""
    return allocate_array(_DTYPE, 1)
