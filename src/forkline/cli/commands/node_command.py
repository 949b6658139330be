"""`forkline node`: one node of a deployment."""

import os
import re
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer

from forkline.errors import ConfigurationError
from forkline.schema import RUN_ID_PATTERN
from forkline.settings import GIB, MetadataLogin, NodeSettings, TlsSettings

DEFAULTS = NodeSettings(name="", data_directory="", metadata_urls=())
MIN_DURATION_SECONDS = 0.001


class LogLevel(StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def declare_option(name: str, help_text: str, **options: Any) -> Any:
    """Declare `--name`, with the environment default FORKLINE_NAME."""
    variable = "FORKLINE_" + name.upper().replace("-", "_")
    return typer.Option(f"--{name}", envvar=variable, help=help_text, **options)


def declare_file_option(name: str, help_text: str) -> Any:
    """Declare an option that names an existing file."""
    return declare_option(
        name, help_text, exists=True, dir_okay=False, rich_help_panel="Security", metavar="FILE"
    )


def declare_limit_option(name: str, help_text: str, minimum: float = 1) -> Any:
    """Declare a numeric option that is at least `minimum`."""
    return declare_option(name, help_text, min=minimum, rich_help_panel="Capacity and limits")


SecretFile = Annotated[
    Path | None,
    declare_file_option(
        "secret-file", "The cluster's secret, which signs tokens and authenticates peers."
    ),
]
TlsCertificateFile = Annotated[
    Path | None, declare_file_option("tls-certificate-file", "Certificate for clients and peers.")
]
TlsKeyFile = Annotated[Path | None, declare_file_option("tls-key-file", "Its private key.")]
TlsCaFile = Annotated[
    Path | None, declare_file_option("tls-ca-file", "CA that signed the nodes' certificates.")
]
MemoryBudgetGib = Annotated[
    float, declare_limit_option("memory-budget-gib", "Memory budget of a node.", 0.01)
]
ReplicationFactor = Annotated[
    int | None,
    declare_limit_option(
        "replication-factor", "Replicas of a new run. Default: 3 on up to four nodes, 5 on more."
    ),
]

RecoverMetadata = Annotated[
    bool,
    declare_option(
        "recover-metadata", "Rebuild an empty or older metadata store from the nodes' disks."
    ),
]
AllowMissingNodes = Annotated[
    bool,
    declare_option(
        "allow-missing-nodes",
        "Finish that recovery without a majority of the disks. Runs and seals can be lost.",
    ),
]


def run_node_command(
    name: Annotated[str, declare_option("name", "Unique, permanent name of this node.")],
    data_directory: Annotated[
        Path, declare_option("data-dir", "Directory for the log and the archives.", file_okay=False)
    ],
    metadata_urls: Annotated[
        str, declare_option("metadata-urls", "Comma-separated client URLs of the etcd members.")
    ],
    host: Annotated[
        str, declare_option("host", "Listen address. Beyond loopback a secret is required.")
    ] = DEFAULTS.host,
    advertised_host: Annotated[
        str | None,
        declare_option("advertised-host", "Host for clients and peers. Default: --host."),
    ] = None,
    port: Annotated[int, declare_option("port", "HTTP port.", min=1, max=65535)] = DEFAULTS.port,
    peer_port: Annotated[
        int,
        declare_option("peer-port", "First of three peer ports; 0: ephemeral.", min=0, max=65535),
    ] = DEFAULTS.peer_port,
    zone: Annotated[
        str | None, declare_option("zone", "Failure domain; a run's replicas use distinct zones.")
    ] = None,
    log_level: Annotated[
        LogLevel, declare_option("log-level", "Lowest level of the JSON log.", case_sensitive=False)
    ] = LogLevel.INFO,
    secret_file: SecretFile = None,
    previous_secret_file: Annotated[
        Path | None,
        declare_file_option("previous-secret-file", "During a rotation, also accept this secret."),
    ] = None,
    tls_certificate_file: TlsCertificateFile = None,
    tls_key_file: TlsKeyFile = None,
    tls_ca_file: TlsCaFile = None,
    metadata_tls_certificate_file: Annotated[
        Path | None,
        declare_file_option("metadata-tls-certificate-file", "Client certificate for etcd."),
    ] = None,
    metadata_tls_key_file: Annotated[
        Path | None, declare_file_option("metadata-tls-key-file", "Its private key.")
    ] = None,
    metadata_tls_ca_file: Annotated[
        Path | None, declare_file_option("metadata-tls-ca-file", "CA of etcd's certificates.")
    ] = None,
    metadata_user: Annotated[
        str | None, declare_option("metadata-user", "User of an etcd with authentication enabled.")
    ] = None,
    metadata_password_file: Annotated[
        Path | None, declare_file_option("metadata-password-file", "That user's password.")
    ] = None,
    processes: Annotated[
        int | None,
        declare_limit_option("processes", "Cores to size for. Default: those available, up to 8."),
    ] = None,
    cpus: Annotated[
        str | None, declare_option("cpus", "Pin the node to these CPUs, such as 0-3,8.")
    ] = None,
    ingress_count: Annotated[
        int | None,
        declare_limit_option("ingress-count", "HTTP processes. Default: by --processes."),
    ] = None,
    reducer_count: Annotated[
        int | None, declare_limit_option("reducer-count", "Reducers. Default: by --processes.")
    ] = None,
    reduce_fan_in: Annotated[
        int, declare_limit_option("reduce-fan-in", "Children of a reducer in the reduce tree.")
    ] = DEFAULTS.reduce_fan_in,
    replication_factor: ReplicationFactor = None,
    balance_above_rate: Annotated[
        float,
        declare_limit_option(
            "balance-above-rate", "Records a second above which a group hands over busy runs.", 0
        ),
    ] = DEFAULTS.balance_above_rate,
    max_run_groups: Annotated[
        int, declare_limit_option("max-run-groups", "Groups that receive one run's records.")
    ] = DEFAULTS.max_run_groups,
    memory_budget_gib: MemoryBudgetGib = DEFAULTS.memory_budget_bytes / GIB,
    reserved_disk_gib: Annotated[
        float,
        declare_limit_option("reserved-disk-gib", "Refuse records below this much free space.", 0),
    ] = DEFAULTS.reserved_disk_bytes / GIB,
    run_quota_gib: Annotated[
        float,
        declare_limit_option(
            "run-quota-gib", "Refuse a run's records past this size on a node.", 0
        ),
    ] = DEFAULTS.run_quota_bytes / GIB,
    object_store_url: Annotated[
        str | None,
        declare_option(
            "object-store-url", "Bucket for the archives: s3://, gs:// or az://BUCKET/PREFIX."
        ),
    ] = None,
    archive_cache_gib: Annotated[
        float,
        declare_limit_option("archive-cache-gib", "Evict uploaded archives past this size.", 0),
    ] = DEFAULTS.archive_cache_bytes / GIB,
    max_open_runs: Annotated[
        int, declare_limit_option("max-open-runs", "Refuse new runs past this many open ones.")
    ] = DEFAULTS.max_open_runs,
    max_connections: Annotated[
        int, declare_limit_option("max-connections", "Connections of each HTTP process.")
    ] = DEFAULTS.max_connections,
    max_refusal_ratio: Annotated[
        float,
        declare_limit_option(
            "max-refusal-ratio", "In an overload, refusals for each served submission.", 0
        ),
    ] = DEFAULTS.max_refusal_ratio,
    retention_seconds: Annotated[
        float | None,
        declare_limit_option(
            "retention-seconds",
            "Delete runs this long after their seal. Default: never.",
            MIN_DURATION_SECONDS,
        ),
    ] = None,
    retention_by_prefix: Annotated[
        list[str] | None,
        declare_option(
            "retention-by-prefix",
            "The retention of runs whose ID starts with PREFIX, in seconds or `never`. Repeatable.",
            metavar="PREFIX=SECONDS",
            rich_help_panel="Capacity and limits",
        ),
    ] = None,
    replace_after_seconds: Annotated[
        float,
        declare_limit_option(
            "replace-after-seconds", "Replace a node that is silent for this long. 0: never.", 0
        ),
    ] = DEFAULTS.replace_after_seconds,
    request_timeout_seconds: Annotated[
        float,
        declare_limit_option(
            "request-timeout-seconds", "Deadline of a submission.", MIN_DURATION_SECONDS
        ),
    ] = DEFAULTS.request_timeout_seconds,
    reduce_timeout_seconds: Annotated[
        float,
        declare_limit_option(
            "reduce-timeout-seconds", "Deadline of a read or a seal.", MIN_DURATION_SECONDS
        ),
    ] = DEFAULTS.reduce_timeout_seconds,
    auto_init: Annotated[
        bool | None,
        typer.Option(
            "--auto-init/--no-auto-init",
            envvar="FORKLINE_AUTO_INIT",
            help="Form a new cluster without `forkline cluster init`. Default: only on loopback.",
        ),
    ] = None,
    recover_metadata: RecoverMetadata = False,
    allow_missing_nodes: AllowMissingNodes = False,
    allow_unclean_upgrade: Annotated[
        bool,
        declare_option(
            "allow-unclean-upgrade",
            "Upgrade a directory in which 0.2.0 or 0.3.0 has crashed, without verifying it.",
        ),
    ] = False,
) -> None:
    """Run one node of a deployment until SIGTERM or SIGINT.

    Without --secret-file, the secret is read from FORKLINE_SECRET.
    """
    from forkline.node import configuration
    from forkline.node.supervisor import run_node

    if cpus is not None:
        os.sched_setaffinity(0, configuration.parse_cpu_list(cpus))
    core_count = processes or configuration.get_default_core_count()
    memory_budget_bytes = convert_gib_to_bytes("memory-budget-gib", memory_budget_gib)
    default_ingress_count, default_reducer_count = configuration.derive_process_counts(
        core_count,
        has_tls=tls_certificate_file is not None,
        memory_budget_bytes=memory_budget_bytes,
    )
    settings = NodeSettings(
        name=name,
        data_directory=str(data_directory.absolute()),
        metadata_urls=tuple(url.strip() for url in metadata_urls.split(",") if url.strip()),
        host=host,
        advertised_host=advertised_host or host,
        port=port,
        peer_port=peer_port,
        zone=zone,
        log_level=log_level.value,
        secret=load_secret(secret_file),
        previous_secret=read_secret(previous_secret_file),
        tls=build_tls_settings(tls_certificate_file, tls_key_file, tls_ca_file),
        metadata_tls=build_tls_settings(
            metadata_tls_certificate_file, metadata_tls_key_file, metadata_tls_ca_file
        ),
        metadata_login=build_metadata_login(metadata_user, metadata_password_file),
        ingress_count=ingress_count or default_ingress_count,
        reducer_count=reducer_count or default_reducer_count,
        reduce_fan_in=reduce_fan_in,
        balance_above_rate=balance_above_rate,
        max_run_groups=max_run_groups,
        replication_factor=replication_factor,
        memory_budget_bytes=memory_budget_bytes,
        reserved_disk_bytes=convert_gib_to_bytes("reserved-disk-gib", reserved_disk_gib),
        run_quota_bytes=convert_gib_to_bytes("run-quota-gib", run_quota_gib),
        object_store_url=object_store_url or None,
        archive_cache_bytes=convert_gib_to_bytes("archive-cache-gib", archive_cache_gib),
        max_open_runs=max_open_runs,
        max_connections=max_connections,
        max_refusal_ratio=max_refusal_ratio,
        retention_seconds=retention_seconds,
        retention_by_prefix=parse_retention_rules(retention_by_prefix or []),
        replace_after_seconds=replace_after_seconds,
        auto_init=configuration.is_loopback_host(host) if auto_init is None else auto_init,
        recover_metadata=recover_metadata,
        allow_missing_nodes=allow_missing_nodes,
        allow_unclean_upgrade=allow_unclean_upgrade,
        request_timeout_seconds=request_timeout_seconds,
        reduce_timeout_seconds=reduce_timeout_seconds,
    )
    run_node(settings)


def convert_gib_to_bytes(option: str, size_gib: float) -> int:
    """Return `size_gib`, the value of `option`, in bytes."""
    try:
        return round(size_gib * GIB)
    except (OverflowError, ValueError) as error:
        raise ConfigurationError(f"{option} must be finite, got {size_gib}") from error


def parse_retention_rules(rules: list[str]) -> dict[str, float]:
    """Return the seconds of each `PREFIX=SECONDS`, and infinity for `PREFIX=never`."""
    periods: dict[str, float] = {}
    for rule in rules:
        match = re.fullmatch(rf"({RUN_ID_PATTERN})=(never|[0-9]+(?:\.[0-9]+)?)", rule)
        seconds = float(match[2].replace("never", "inf")) if match else 0.0
        # A prefix can contain "=", but no comma, so a list in one value is refused too.
        if not match or seconds < MIN_DURATION_SECONDS or match[1] in periods:
            raise ConfigurationError(
                "--retention-by-prefix must be PREFIX=SECONDS or PREFIX=never, with at least "
                f"{MIN_DURATION_SECONDS} seconds and once for each prefix, got {rule!r}"
            )
        periods[match[1]] = seconds
    return periods


def load_secret(secret_file: Path | None) -> str | None:
    """Return the secret in `secret_file`, or else in FORKLINE_SECRET, trimmed in the same way."""
    return read_secret(secret_file) or os.environ.get("FORKLINE_SECRET", "").strip() or None


def read_secret(secret_file: Path | None) -> str | None:
    """Return the text of `secret_file` without surrounding whitespace or a byte-order mark."""
    if secret_file is None:
        return None
    try:
        secret = secret_file.read_text(encoding="utf-8-sig").strip()
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"secret file {str(secret_file)!r} is not UTF-8 text") from error
    if not secret:
        raise ConfigurationError(f"secret file {str(secret_file)!r} is empty")
    return secret


def build_metadata_login(user: str | None, password_file: Path | None) -> MetadataLogin | None:
    """Return None if neither is given."""
    password = read_secret(password_file)
    if user and password:
        return MetadataLogin(user, password)
    if user or password:
        raise ConfigurationError(
            "set both --metadata-user and --metadata-password-file, or neither"
        )
    return None


def build_tls_settings(
    certificate_file: Path | None, key_file: Path | None, ca_file: Path | None
) -> TlsSettings | None:
    """Return None if no file is given."""
    certificate, key, ca = (
        str(path.absolute()) if path else None for path in (certificate_file, key_file, ca_file)
    )
    if not (certificate or key or ca):
        return None
    return TlsSettings(certificate_file=certificate, key_file=key, ca_file=ca)
