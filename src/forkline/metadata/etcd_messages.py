"""The subset of etcd's v3 JSON gateway protocol that Forkline uses.

Protobuf's JSON mapping writes bytes as base64, writes 64-bit integers as strings, and omits a
field that has its default value.
"""

import hmac
from typing import TypeVar

import msgspec

RANGE_PATH = "/v3/kv/range"
TXN_PATH = "/v3/kv/txn"
COMPACTION_PATH = "/v3/kv/compaction"
ALARM_PATH = "/v3/maintenance/alarm"
DEFRAGMENT_PATH = "/v3/maintenance/defragment"
METRICS_PATH = "/metrics"
HEALTH_PATH = "/health"
COMPACTED_ERROR_TEXT = "has been compacted"
# The SQLite server checks this header. etcd ignores it.
CREDENTIAL_HEADER = "Forkline-Metadata-Credential"

MAX_TXN_OPERATIONS = 128  # etcd's default limit, for a txn and one nested in it together

MessageT = TypeVar("MessageT")


class RangeRequest(msgspec.Struct, frozen=True, omit_defaults=True):
    key: bytes
    range_end: bytes = b""  # exclusive; empty selects `key` alone
    limit: int = 0
    keys_only: bool = False
    count_only: bool = False
    min_mod_revision: int = 0
    revision: int = 0  # 0: the latest, which is the only one that the SQLite server reads


class RevisionComparison(msgspec.Struct):
    """Holds if the two revisions are equal, which is etcd's default `result`."""

    key: bytes
    mod_revision: int
    target: str = "MOD"


class KeyValue(msgspec.Struct, omit_defaults=True):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class Operation(msgspec.Struct, omit_defaults=True):
    request_put: KeyValue | None = None
    request_delete_range: KeyValue | None = None
    request_range: RangeRequest | None = None
    request_txn: "TxnRequest | None" = None


class TxnRequest(msgspec.Struct, omit_defaults=True):
    compare: list[RevisionComparison]
    success: list[Operation]
    failure: list[Operation] = []  # changes no key that is read, so the SQLite server ignores it


class Member(msgspec.Struct):
    member_id: str = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")


class CompactionRequest(msgspec.Struct):
    revision: int
    physical: bool


class Alarm(msgspec.Struct):
    member_id: str = msgspec.field(default="0", name="memberID")
    alarm: str = "NONE"
    action: str = "GET"


class Header(msgspec.Struct):
    revision: int = 0
    cluster_id: str = ""


class OperationResponse(msgspec.Struct, omit_defaults=True):
    response_range: "EtcdResponse | None" = None
    response_txn: "EtcdResponse | None" = None


class EtcdResponse(msgspec.Struct, omit_defaults=True):
    """The union of the response fields of every path."""

    header: Header = msgspec.field(default_factory=Header)
    kvs: list[KeyValue] = []
    count: int = 0
    succeeded: bool = False
    responses: list[OperationResponse] = []
    alarms: list[Alarm] = []
    members: list[Member] = []
    token: str = ""


# Never written, and within the prefix to which an etcd role may confine the nodes.
PROBE_KEY = b"forkline/"
# etcd orders a txn in its Raft log if either branch has a write. A deletion needs no quota.
PROBE_DELETION = Operation(request_delete_range=KeyValue(PROBE_KEY))
# etcd applies its quota to a txn if either branch has a put. This key is empty, and never read.
SCRATCH_PUT = Operation(request_put=KeyValue(b"forkline/scratch"))


def decode_message(body: bytes, message_type: type[MessageT]) -> MessageT:
    """Decode `body`, accepting integers that are written as strings."""
    return msgspec.json.decode(body, type=message_type, strict=False)


def derive_credential(secret: str | None) -> str:
    """Derive the value of `CREDENTIAL_HEADER`, so that `secret` itself is never sent."""
    return hmac.new((secret or "").encode(), b"forkline metadata", "sha256").hexdigest()
