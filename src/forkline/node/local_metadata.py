"""The metadata store of a local cluster: embedded SQLite, or etcd members from PATH."""

import functools
import logging
import shutil
import socket
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from forkline.errors import ConfigurationError, CorruptDataError, UnavailableError
from forkline.metadata.endpoints import Endpoints, MetadataQuotaError
from forkline.metadata.etcd_space import EtcdSpace
from forkline.metadata.quota import RAISE_QUOTA_ADVICE
from forkline.metadata.sqlite_server import SqliteServer
from forkline.migrations.etcd_peer_urls import add_https_peer_urls
from forkline.node.atomic_files import write_file_atomically
from forkline.node.etcd_login import enable_authentication, load_or_create_login, run_with_endpoints
from forkline.node.listeners import open_listener, reserve_port
from forkline.node.local_process import LOOPBACK_HOST, LocalProcess, wait_until_ready
from forkline.settings import MetadataLogin, TlsSettings
from forkline.storage.sqlite_errors import SQLITE_ERRORS
from forkline.utils.tls import create_client_context

MetadataKind = Literal["sqlite", "etcd"]

# Half of etcd's defaults, which allow for a slower network than loopback.
ETCD_TIMING_ARGUMENTS = ("--heartbeat-interval=50", "--election-timeout=500")

logger = logging.getLogger(__name__)


class _UnreadableStoreError(ConfigurationError):
    """The store does not start on its files, which may be damaged."""

    def __init__(self, problem: str) -> None:
        super().__init__(f"{problem}; if the store is damaged, add --recover-metadata")


class MetadataLayout(msgspec.Struct, frozen=True):
    """Stored in the cluster's directory, so that a node's command outlives the launcher."""

    format_version: Literal[1]
    kind: MetadataKind
    member_count: int
    ports: list[int]  # each member's client port, then (etcd) each member's peer port
    # A browser refuses etcd's self-signed certificate. 0.1.0 used "http".
    peer_scheme: Literal["http", "https"] = "http"


class LocalMetadata(NamedTuple):
    urls: list[str]
    etcd_members: list[LocalProcess]
    login: MetadataLogin | None = None
    password_file: Path | None = None


@contextmanager
def run_metadata(
    cluster_directory: Path,
    kind: MetadataKind,
    *,
    member_count: int = 1,
    secret: str | None = None,
    tls: TlsSettings | None = None,
    etcd_arguments: Sequence[str] = (),
    requires_login: bool = False,
    replace_damaged: bool = False,
) -> Iterator[LocalMetadata]:
    """Run the store whose files are in `cluster_directory`/metadata.

    SQLite authenticates clients by `secret`; etcd by certificates from the CA in `tls`. An etcd
    without a CA would execute a request from any web page, which `requires_login` prevents.
    With `replace_damaged`, an empty store replaces one that does not start, whose files are kept.
    """
    if member_count not in ((1, 3) if kind == "etcd" else (1,)):
        raise ConfigurationError(
            f"member count must be 1, or 3 with etcd; got {member_count} with {kind}"
        )
    executable = _find_etcd() if kind == "etcd" else None
    directory = cluster_directory / "metadata"
    run_store = functools.partial(
        _run_store,
        directory,
        [executable, *etcd_arguments] if executable else [],
        member_count,
        secret,
        tls,
        requires_login,
    )
    with ExitStack() as stack:
        try:
            metadata = stack.enter_context(run_store())
        except _UnreadableStoreError:
            if not replace_damaged:
                raise
            with _rename_damaged_directory(directory):
                metadata = stack.enter_context(run_store())
        if kind == "etcd":
            run_with_endpoints(metadata.urls, tls, metadata.login, _clear_quota_alarm)
        layout = _read_layout(directory / "layout.json")
        if kind == "etcd" and layout.peer_scheme == "http":
            run_with_endpoints(metadata.urls, tls, metadata.login, add_https_peer_urls)
            stack.close()
            layout = msgspec.structs.replace(layout, peer_scheme="https")
            write_file_atomically(directory / "layout.json", msgspec.json.encode(layout))
            metadata = stack.enter_context(run_store())
        yield metadata


async def _clear_quota_alarm(endpoints: Endpoints) -> None:
    """Raise `ConfigurationError` if etcd stays past its quota, since no node could start."""
    space = EtcdSpace(endpoints)
    with suppress(UnavailableError):  # the nodes retry or report any other failure
        try:
            await space.require_writable()
        except MetadataQuotaError:
            await space.compact()
        try:
            await space.require_writable()
        except MetadataQuotaError as error:
            raise ConfigurationError(
                f"etcd is past its quota even after a defragmentation; {RAISE_QUOTA_ADVICE}"
            ) from error


@contextmanager
def _rename_damaged_directory(directory: Path) -> Iterator[None]:
    """Undo the renaming if the block fails too, since the files were then not the cause."""
    new_path = tempfile.mkdtemp(prefix=f"{directory.name}.damaged-", dir=directory.parent)
    renamed_directory = directory.rename(new_path)
    try:
        yield
    except ConfigurationError:
        shutil.rmtree(directory)
        renamed_directory.rename(directory)
        raise
    logger.warning("the metadata store did not start; its files are now in %s", renamed_directory)


@contextmanager
def _run_store(
    directory: Path,
    etcd_command: list[str],
    member_count: int,
    secret: str | None,
    tls: TlsSettings | None,
    requires_login: bool,
) -> Iterator[LocalMetadata]:
    """Run SQLite if `etcd_command` is empty."""
    kind: MetadataKind = "etcd" if etcd_command else "sqlite"
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with ExitStack() as stack:
        reservations, peer_scheme = _reserve_ports(
            stack, directory / "layout.json", kind, member_count
        )
        scheme = "https" if etcd_command and tls else "http"
        urls = [f"{scheme}://{LOOPBACK_HOST}:{port.getsockname()[1]}" for port in reservations]
        members, login, password_file = [], None, None
        if not etcd_command:
            path = directory / "metadata.sqlite3"
            try:
                stack.enter_context(closing(SqliteServer(path, reservations[0], secret)))
            except (*SQLITE_ERRORS, CorruptDataError) as error:
                raise _UnreadableStoreError(f"cannot open {path}: {error}") from error
        else:
            if peer_scheme == "https":
                urls[member_count:] = [
                    url.replace("http:", "https:") for url in urls[member_count:]
                ]
            members = _create_etcd_members(etcd_command, directory, urls, tls)
            for member in members:
                # Every commit is already fsynced, and a clean stop waits on leader transfers.
                stack.callback(member.kill)
                member.start()
            password_path = directory / "etcd-password"
            try:
                wait_until_ready(members)
                if password_path.exists() or (requires_login and not (tls and tls.ca_file)):
                    login, password_file = load_or_create_login(password_path), password_path
                    enable_authentication(urls[:member_count], tls, login)
            except (ConfigurationError, UnicodeDecodeError) as error:
                refusal = _UnreadableStoreError(str(error))
                refusal.__notes__ = getattr(error, "__notes__", [])  # the end of the member's log
                raise refusal from error
        yield LocalMetadata(urls[:member_count], members, login, password_file)


def _find_etcd() -> str:
    executable = shutil.which("etcd")
    if executable is None:
        raise ConfigurationError(
            "etcd is not on PATH: install Debian's etcd-server or conda-forge's etcd, "
            "or use --metadata sqlite"
        )
    return executable


def _reserve_ports(
    stack: ExitStack, layout_path: Path, kind: MetadataKind, member_count: int
) -> tuple[list[socket.socket], str]:
    """Reserve the ports of the previous start, or free ones in place of those now in use.

    Returns the reservations and the scheme of the peer URLs.
    """
    peer_scheme: Literal["http", "https"] = "https"
    ports = [0] * (2 * member_count if kind == "etcd" else 1)
    if layout_path.exists():
        layout = _read_layout(layout_path)
        if (layout.kind, layout.member_count) != (kind, member_count):
            raise ConfigurationError(
                f"{layout_path.parent} was created with metadata {layout.kind} and "
                f"{layout.member_count} member(s), got {kind} and {member_count}"
            )
        ports, peer_scheme = layout.ports, layout.peer_scheme
    # Listening at once keeps a copy of this directory from reserving the same port.
    open_port = open_listener if kind == "sqlite" else reserve_port
    reservations = []
    for index, port in enumerate(ports):
        try:
            reservation = open_port(LOOPBACK_HOST, port)
        except ConfigurationError:
            if member_count > 1 and index >= member_count:
                raise  # etcd members store each other's peer URLs
            reservation = open_port(LOOPBACK_HOST, 0)
        reservations.append(stack.enter_context(reservation))
    ports = [reservation.getsockname()[1] for reservation in reservations]
    layout = MetadataLayout(1, kind, member_count, ports, peer_scheme)
    write_file_atomically(layout_path, msgspec.json.encode(layout))
    return reservations, peer_scheme


def _read_layout(path: Path) -> MetadataLayout:
    try:
        return msgspec.json.decode(path.read_bytes(), type=MetadataLayout)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise _UnreadableStoreError(f"cannot read {path}: {error}") from error


def _list_tls_arguments(tls: TlsSettings) -> list[str]:
    options = [
        f"cert-file={tls.certificate_file}",
        f"key-file={tls.key_file or tls.certificate_file}",
        *([f"trusted-ca-file={tls.ca_file}", "client-cert-auth"] if tls.ca_file else []),
    ]
    return [prefix + option for prefix in ("--", "--peer-") for option in options]


def _create_etcd_members(
    base_command: list[str], directory: Path, urls: list[str], tls: TlsSettings | None
) -> list[LocalProcess]:
    member_count = len(urls) // 2
    names = [f"etcd-{index}" for index in range(member_count)]
    peer_urls = dict(zip(names, urls[member_count:], strict=True))
    initial_cluster = ",".join(f"{name}={url}" for name, url in peer_urls.items())
    return [
        LocalProcess(
            name=name,
            url=url,
            data_directory=directory / name,
            command=[
                *base_command,
                *ETCD_TIMING_ARGUMENTS,
                *(_list_tls_arguments(tls) if tls else []),
                *(["--peer-auto-tls"] if not tls and urls[-1].startswith("https:") else []),
                "--bcrypt-cost=4",  # the minimum, because the password is 256 random bits
                "--logger=zap",
                f"--name={name}",
                f"--data-dir={directory / name}",
                f"--listen-client-urls={url}",
                f"--advertise-client-urls={url}",
                f"--listen-peer-urls={peer_urls[name]}",
                f"--initial-advertise-peer-urls={peer_urls[name]}",
                f"--initial-cluster={initial_cluster}",
            ],
            log_path=directory.parent / "logs" / f"{name}.log",
            ready_path="/health?exclude=NOSPACE",
            ssl_context=create_client_context(tls),
        )
        for name, url in zip(names, urls[:member_count], strict=True)
    ]
