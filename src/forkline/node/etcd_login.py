"""Password authentication for the etcd of a local cluster.

etcd executes a `text/plain` POST from any origin, and has no option that refuses one.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from forkline.errors import ConfigurationError
from forkline.metadata.endpoints import (
    EndpointError,
    Endpoints,
    MetadataAccessError,
    MetadataRequestError,
)
from forkline.node.atomic_files import write_file_atomically
from forkline.settings import MetadataLogin, TlsSettings

ROOT_NAME = "root"  # the user and the role that etcd requires before it enables authentication
TIMEOUT_SECONDS = 10.0


class _AuthRequest(msgspec.Struct, omit_defaults=True):
    name: str = ""
    password: str = ""
    user: str = ""
    role: str = ""


def load_or_create_login(password_path: Path) -> MetadataLogin:
    """Return the root user, with the password in `password_path`."""
    if not password_path.exists():
        write_file_atomically(password_path, secrets.token_hex(32).encode())
    return MetadataLogin(ROOT_NAME, password_path.read_text())


def enable_authentication(urls: list[str], tls: TlsSettings | None, login: MetadataLogin) -> None:
    """Make the etcd at `urls` require `login`, completing an interrupted earlier call."""
    steps = {
        "user/add": _AuthRequest(name=login.user, password=login.password),
        "role/add": _AuthRequest(name=ROOT_NAME),
        "user/grant": _AuthRequest(user=login.user, role=ROOT_NAME),
        "enable": _AuthRequest(),
    }

    async def send_steps(endpoints: Endpoints) -> None:
        for path, request in steps.items():
            await _send_step(endpoints, f"/v3/auth/{path}", request)

    run_with_endpoints(urls, tls, login, send_steps)


def run_with_endpoints(
    urls: list[str],
    tls: TlsSettings | None,
    login: MetadataLogin | None,
    operation: Callable[[Endpoints], Awaitable[None]],
) -> None:
    """Run `operation` on a client of the etcd at `urls`, and wait for it."""

    async def open_and_run() -> None:
        endpoints = Endpoints(urls, tls, None, TIMEOUT_SECONDS, login)
        try:
            await operation(endpoints)
        finally:
            await endpoints.close()

    # On a thread, because the caller may run an event loop.
    with ThreadPoolExecutor(1) as executor:
        executor.submit(asyncio.run, open_and_run()).result()


async def _send_step(endpoints: Endpoints, path: str, request: _AuthRequest) -> None:
    try:
        await endpoints.send_once(endpoints.preferred_url, path, request)
    except MetadataAccessError as error:
        raise ConfigurationError(f"cannot enable etcd's authentication: {error}") from error
    except (EndpointError, MetadataRequestError) as error:
        if "already exists" not in str(error):
            raise
