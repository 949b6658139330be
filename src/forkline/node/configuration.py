"""Checks a node's settings before it starts anything, and derives its process counts."""

import ipaddress
import math
import os
import re
import socket
import ssl
from urllib.parse import urlsplit

import msgspec

from forkline.errors import ConfigurationError
from forkline.rpc.shared_listener import MAX_PROCESS_COUNT
from forkline.settings import GIB, OBJECT_STORE_URL_PATTERN, NodeSettings, TlsSettings

NODE_NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}"
# Not file://: an eviction relies on the durability of the store.
MIN_SECRET_LENGTH = 16
MAX_DEFAULT_CORE_COUNT = 8
MAX_DEFAULT_REDUCER_COUNT = 8
PEER_PORT_COUNT = 3  # of the replica, the archiver and all reducers
MIN_BUDGET_BYTES_PER_REDUCER = 2 * GIB
MAX_PORT = 65535


def get_default_core_count(node_count: int = 1) -> int:
    """Return the cores for each of `node_count` nodes that share this process's CPUs."""
    return max(1, min(MAX_DEFAULT_CORE_COUNT, len(os.sched_getaffinity(0)) // node_count))


def derive_process_counts(
    core_count: int, has_tls: bool, memory_budget_bytes: int
) -> tuple[int, int]:
    """Return (ingress count, reducer count) for a node with `core_count` cores.

    The replica takes one core, but TLS handshakes can be most of a node's work. A reducer computes
    one operation at a time, so each core gets one, as far as the budget covers their heaps.
    """
    ingress_count = core_count if has_tls else max(1, core_count - 1)
    reducer_count = min(core_count, memory_budget_bytes // MIN_BUDGET_BYTES_PER_REDUCER)
    return ingress_count, max(1, min(reducer_count, MAX_DEFAULT_REDUCER_COUNT))


def parse_cpu_list(text: str) -> set[int]:
    """Parse a list such as `0-3,8` whose CPUs must all be available to this process."""
    available = os.sched_getaffinity(0)
    cpus: set[int] = set()
    for part in text.split(","):
        match = re.fullmatch(r"\s*(\d{1,5})(?:-(\d{1,5}))?\s*", part)
        selected = range(int(match[1]), int(match[2] or match[1]) + 1) if match else ()
        if not selected or not available.issuperset(selected):
            raise ConfigurationError(
                f"cpus must be a list such as 0-3,8 of the CPUs {sorted(available)}, got {text!r}"
            )
        cpus.update(selected)
    return cpus


def validate_settings(settings: NodeSettings) -> None:
    """Raise `ConfigurationError`, naming the setting, unless a node can start with `settings`."""
    if not re.fullmatch(NODE_NAME_PATTERN, settings.name):
        raise ConfigurationError(f"name must match {NODE_NAME_PATTERN}, got {settings.name!r}")
    for name, secret in ("secret", settings.secret), ("previous_secret", settings.previous_secret):
        if secret is not None and len(secret) < MIN_SECRET_LENGTH:
            raise ConfigurationError(
                f"{name} must have at least {MIN_SECRET_LENGTH} characters, "
                f"got {len(secret)}; generate one with `openssl rand -hex 32`"
            )
    if settings.previous_secret and not settings.secret:
        raise ConfigurationError("previous_secret needs a secret: set --secret-file")
    for name, value in msgspec.structs.asdict(settings).items():
        if isinstance(value, float) and not math.isfinite(value):
            raise ConfigurationError(f"{name} must be finite, got {value}")
    if settings.allow_missing_nodes and not settings.recover_metadata:
        raise ConfigurationError("--allow-missing-nodes requires --recover-metadata")
    _validate_addresses(settings)
    _validate_metadata_urls(settings.metadata_urls)
    url = settings.object_store_url
    if url is not None and not re.fullmatch(OBJECT_STORE_URL_PATTERN, url):
        raise ConfigurationError(  # without the value, which may hold a credential
            "object_store_url must be s3://, gs:// or az://, a bucket, and optionally a path of "
            "letters, digits and . _ = -; set credentials and endpoints in environment variables"
        )
    if settings.tls and not settings.tls.certificate_file:
        raise ConfigurationError("tls_certificate_file is required with the other TLS files")
    _validate_tls_files("tls", settings.tls)
    _validate_tls_files("metadata_tls", settings.metadata_tls)


def is_loopback_host(host: str) -> bool:
    """Whether the listen address `host` is reachable only from this machine."""
    return _resolve_host("host", host).is_loopback


def _validate_addresses(settings: NodeSettings) -> None:
    if settings.secret is None and not is_loopback_host(settings.host):
        raise ConfigurationError(
            f"host {settings.host!r} is not a loopback address, so a secret is required: "
            "set --secret-file or FORKLINE_SECRET"
        )
    if settings.advertised_host in ("", "0.0.0.0", "::"):
        raise ConfigurationError(
            "advertised_host must be an address at which clients and peers reach this node, "
            f"got {settings.advertised_host!r}: set --advertised-host"
        )
    if settings.reducer_count > MAX_PROCESS_COUNT:
        raise ConfigurationError(
            f"reducer_count must be at most {MAX_PROCESS_COUNT}, got {settings.reducer_count}"
        )
    last_peer_port = settings.peer_port + PEER_PORT_COUNT - 1
    if settings.peer_port and (
        last_peer_port > MAX_PORT or settings.peer_port <= settings.port <= last_peer_port
    ):
        raise ConfigurationError(
            f"peer ports {settings.peer_port} to {last_peer_port} must not include "
            f"port {settings.port} or exceed {MAX_PORT}"
        )


def _resolve_host(setting: str, host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    try:
        return ipaddress.ip_address(socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)[0][4][0])
    except (OSError, UnicodeError) as error:
        raise ConfigurationError(f"cannot resolve {setting} {host!r}: {error}") from error


def _validate_metadata_urls(urls: tuple[str, ...]) -> None:
    try:
        is_valid = bool(urls) and all(
            parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
            for parts in map(urlsplit, urls)
        )
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ConfigurationError(
            f"metadata_urls must be URLs such as https://etcd-1:2379, got {','.join(urls)!r}"
        )


def _validate_tls_files(prefix: str, tls: TlsSettings | None) -> None:
    if tls is None:
        return
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    files = f"{prefix}_ca_file {tls.ca_file!r}"
    try:
        if tls.ca_file:
            context.load_verify_locations(tls.ca_file)
        files = (
            f"{prefix}_certificate_file {tls.certificate_file!r} "
            f"with {prefix}_key_file {tls.key_file!r}"
        )
        if tls.certificate_file or tls.key_file:
            # An empty password makes an encrypted key fail instead of prompting.
            context.load_cert_chain(tls.certificate_file or "", tls.key_file, password="")
    except OSError as error:
        raise ConfigurationError(f"cannot load {files}: {error}") from error
