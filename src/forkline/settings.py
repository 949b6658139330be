"""Configuration of one node, shared by all of its processes."""

import msgspec

MIB = 2**20
GIB = 2**30

OBJECT_STORE_URL_PATTERN = r"(s3|gs|az)://[a-z0-9][a-z0-9._-]*(/[A-Za-z0-9_=-][A-Za-z0-9._=-]*)*/?"


class TlsSettings(msgspec.Struct, frozen=True, kw_only=True):
    """Paths of PEM files."""

    certificate_file: str | None = None
    key_file: str | None = None
    ca_file: str | None = None


class MetadataLogin(msgspec.Struct, frozen=True):
    """A user of an etcd that has authentication enabled."""

    user: str
    password: str


class NodeSettings(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    data_directory: str
    metadata_urls: tuple[str, ...]
    host: str = "127.0.0.1"  # listen address
    advertised_host: str = "127.0.0.1"
    port: int = 7400  # HTTP API
    # The replica listens here, the archiver and reducers on the next ports. 0: ephemeral ports.
    peer_port: int = 0
    zone: str | None = None
    log_level: str = "info"
    secret: str | None = None  # signs tokens and authenticates peers
    previous_secret: str | None = None  # still accepted from tokens and peers, during a rotation
    tls: TlsSettings | None = None  # for clients and peers
    metadata_tls: TlsSettings | None = None
    metadata_login: MetadataLogin | None = None
    ingress_count: int = 1
    reducer_count: int = 1
    reduce_fan_in: int = 4  # children of each reducer in the reduce tree
    replication_factor: int | None = None  # None: 3 on up to four nodes, 5 on more
    # A group that stores more records a second than this, and than the others, hands over runs.
    balance_above_rate: float = 4000.0
    # Groups that receive one run's records at a time. 1 only moves whole runs: each then needs
    # fewer nodes up, but is limited to one group's rate (journal/runs-on-several-groups.md).
    max_run_groups: int = 8
    memory_budget_bytes: int = 8 * GIB
    reserved_disk_bytes: int = 1 * GIB  # submissions are refused below this much free space
    run_quota_bytes: int = 32 * GIB  # of one run's records in a node's log
    object_store_url: str | None = None  # of a bucket and a prefix; None: archives stay on nodes
    archive_cache_bytes: int = 100 * GIB  # uploaded archives are evicted while all take more
    max_open_runs: int = 10_000
    max_connections: int = 16_000  # for each ingress process
    # Refusals for queueing delay, for each served submission, past which requests wait instead.
    # A refusal costs a fifth of a record. 12 refuses all excess at three times the capacity, but
    # then serves half of the capacity: journal/failure-at-peak.md.
    max_refusal_ratio: float = 0.1
    retention_seconds: float | None = None  # delete runs this long after their seal; None: never
    retention_by_prefix: dict[str, float] = {}  # the longest match replaces that; infinity: never
    replace_after_seconds: float = 300.0  # of silence, until other nodes take over; 0: never
    # Form a cluster on an empty store without `forkline cluster init`. `forkline node` sets it only
    # on loopback: elsewhere, empty disks on an emptied store would deny the runs of stopped nodes.
    # Turn it on for disposable clusters (journal/cluster-identity.md).
    auto_init: bool = True
    recover_metadata: bool = False  # rebuild a store that is behind this node's disk
    allow_missing_nodes: bool = False  # finish that recovery without a majority of the disks
    allow_unclean_upgrade: bool = False  # open a directory in which 0.2.0 or 0.3.0 has crashed
    request_timeout_seconds: float = 10.0  # submissions and metadata requests
    reduce_timeout_seconds: float = 120.0  # reads, seals and explanations
