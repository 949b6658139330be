"""Sends requests to the members of a metadata cluster, with deadlines and failover."""

import asyncio
import functools
import itertools
import re
from collections.abc import Sequence

import msgspec

from forkline.errors import ForklineError, UnavailableError
from forkline.metadata import authentication, etcd_messages
from forkline.metadata.etcd_messages import EtcdResponse
from forkline.metadata.member_connections import ConnectError, MemberConnections
from forkline.metadata.member_health import HEALTH_TIMEOUT_SECONDS, MemberHealth
from forkline.metadata.quota import RAISE_QUOTA_ADVICE
from forkline.settings import MetadataLogin, TlsSettings
from forkline.utils.concurrency import HedgedCalls, discard_outcome
from forkline.utils.tls import create_client_context

HEDGE_DELAY_SECONDS = 0.25  # doubles after each round over the endpoints
# A hedge that another member overtakes is cancelled sooner, and must not cost a password check.
HUNG_REQUEST_SECONDS = 1.0
QUOTA_ERROR_TEXT = "database space exceeded"
LARGE_MESSAGE_ERROR_TEXT = "received message larger than max"
# States of one member, which have status 400 from etcd 3.6 on.
MEMBER_ERROR_TEXTS = ("rpc not supported for learner", "etcdserver: not capable")
# OpenSSL's reason if either side of a handshake rejects the other's certificate.
CERTIFICATE_ERROR_PATTERN = re.compile(r"\[SSL: \w*(CERTIFICATE|UNKNOWN_CA)")


class MetadataRequestError(ForklineError):
    """The store rejected the request as invalid, so every member would."""

    code = "metadata_request_rejected"


class MessageTooLargeError(MetadataRequestError):
    """A request or reply exceeds a limit of gRPC. Up to etcd 3.4.16, that of a reply is 4 MiB."""


class MetadataQuotaError(UnavailableError):
    """etcd is near or past its quota. It can report the latter after applying the write."""


class EndpointError(UnavailableError):
    """One attempt failed; another member, or the same one later, may answer."""


class EndpointDownError(EndpointError):
    """No connection could be established, so the request was not delivered."""


class EndpointClosedError(EndpointError):
    """The member closed the connection without a reply. It may have applied the request."""


class EndpointHistoryError(EndpointError):
    """The member's reply is older than an earlier one, or is from another etcd cluster."""


class MetadataAccessError(EndpointError):
    """A member refuses this node's configuration, so a retry fails until an operator acts."""


class Endpoints:
    """The member URLs of one store. The member that answered last is tried first."""

    def __init__(
        self,
        urls: Sequence[str],
        tls: TlsSettings | None,
        secret: str | None,
        timeout_seconds: float,
        login: MetadataLogin | None = None,
    ) -> None:
        self.urls = [url.rstrip("/") for url in urls]
        self.preferred_url = self.urls[0]
        self._connections = MemberConnections(
            create_client_context(tls),
            {
                # A member without a leader then fails at once instead of holding the request.
                "Grpc-Metadata-hasleader": "true",
                # Without it, etcd takes the name in its gateway's certificate for the user's.
                "Accept": "*/*",
                etcd_messages.CREDENTIAL_HEADER: etcd_messages.derive_credential(secret),
            },
        )
        self.health = MemberHealth(
            self.urls,
            lambda url: self._send_request(
                url, etcd_messages.HEALTH_PATH, None, HEALTH_TIMEOUT_SECONDS
            ),
        )
        self._login = login
        # By URL, so that a paused member delays no other. A member forgets tokens on a restart.
        self._token_requests: dict[str, asyncio.Task[str]] = {}
        self._timeout_seconds = timeout_seconds
        self._highest_revision = 0
        self._cluster_id = ""

    async def send_hedged(self, path: str, request: msgspec.Struct) -> EtcdResponse:
        """Send `request`, which must be safe to repeat, until one member answers.

        Earlier attempts stay in flight, so a paused member costs one hedge delay, and a store
        that is merely slow still succeeds.
        """
        loop = asyncio.get_running_loop()
        deadline = (started_at := loop.time()) + self._timeout_seconds
        first_index = self.urls.index(self.preferred_url)
        errors: dict[str, EndpointError] = {}
        rejecting_urls: set[str] = set()  # A later attempt may see a reset before the TLS alert.
        async with HedgedCalls[EtcdResponse, str]() as attempts:
            for attempt_index in itertools.count():
                round_index, offset = divmod(attempt_index, len(self.urls))
                # Later rounds try the first member last: an election may have replaced it by now.
                url = self.urls[(first_index + offset + bool(round_index)) % len(self.urls)]
                attempts[asyncio.create_task(self.send_once(url, path, request))] = url
                next_time = min(deadline, loop.time() + HEDGE_DELAY_SECONDS * 2**round_index)
                # Oldest first: a repeated txn fails its comparison against the applied one.
                for attempt, url in await attempts.iterate_finished(next_time - loop.time()):
                    try:
                        response = attempt.result()
                    except EndpointError as error:
                        errors[url] = error
                        if CERTIFICATE_ERROR_PATTERN.search(str(error)):
                            rejecting_urls.add(url)
                    else:
                        self.preferred_url = url
                        self.health.record_success()
                        return response
                if self._have_all_failed(errors, (EndpointDownError, MetadataAccessError)):
                    break
                if self._is_store_replaced(errors):
                    # Later requests read the new one, which the replicas compare with their disks.
                    self._highest_revision, self._cluster_id = 0, ""
                    break
                if offset == len(self.urls) - 1:
                    await asyncio.sleep(min(HEDGE_DELAY_SECONDS / 2, next_time - loop.time()))
                if loop.time() >= deadline:
                    break
        causes = "; ".join(str(errors.get(url, f"{url}: no reply")) for url in self.urls)
        failure = UnavailableError(f"the metadata store is unavailable ({causes})")
        if is_refused := self._have_all_failed(errors, (MetadataAccessError,)):
            failure = MetadataAccessError(f"the metadata store refuses this node ({causes})")
        down_urls = {url for url, error in errors.items() if isinstance(error, EndpointDownError)}
        is_refused |= bool(rejecting_urls) and rejecting_urls | down_urls >= {*self.urls}
        self.health.record_failure(failure, started_at, is_refused)
        raise failure

    def _is_store_replaced(self, errors: dict[str, EndpointError]) -> bool:
        """Whether most members, or all that are up, have another history. One may be silent."""
        count = sum(isinstance(error, EndpointHistoryError) for error in errors.values())
        return 2 * count > len(self.urls) or self._have_all_failed(
            errors, (EndpointDownError, EndpointHistoryError)
        )

    def _have_all_failed(
        self, errors: dict[str, EndpointError], error_classes: tuple[type[EndpointError], ...]
    ) -> bool:
        return all(isinstance(errors.get(url), error_classes) for url in self.urls)

    async def send_once(
        self, url: str, path: str, request: msgspec.Struct, timeout_seconds: float | None = None
    ) -> EtcdResponse:
        """Send `request` to the member at `url`, without a retry.

        After a failure, the next request logs in again. A member need not say that the token is
        the cause: it can close the connection (etcd-io/etcd#15256), and after a restore it holds
        the request until its Raft index has reached that of the token.
        """
        minimum_revision, loop = self._highest_revision, asyncio.get_running_loop()
        post = functools.partial(self._send_request, url, path, request, timeout_seconds)
        token = await self._get_token(url)
        sent_at = loop.time()
        try:
            status, body = await post(token)
            if self._login and _is_token_rejection(token, status, body):
                # etcd checks the token before it applies a request, so any may be repeated.
                self._discard_token(url, token)
                status, body = await post(token := await self._get_token(url))
            response = _decode_response(url, status, body)
        except (EndpointError, asyncio.CancelledError) as error:
            if isinstance(error, EndpointError) or loop.time() - sent_at >= HUNG_REQUEST_SECONDS:
                self._discard_token(url, token)
            raise
        if path in (etcd_messages.RANGE_PATH, etcd_messages.TXN_PATH):
            self._check_header(url, response.header, minimum_revision)
        return response

    async def fetch_metrics(self) -> bytes:
        """Return the Prometheus exposition of the preferred member, or b"" if it serves none."""
        status, body = await self._send_request(
            self.preferred_url, etcd_messages.METRICS_PATH, None
        )
        return body if status == 200 else b""

    async def _send_request(
        self,
        url: str,
        path: str,
        request: msgspec.Struct | None,
        timeout_seconds: float | None = None,
        token: str = "",
    ) -> tuple[int, bytes]:
        body = None if request is None else msgspec.json.encode(request)
        timeout_seconds = timeout_seconds or self._timeout_seconds
        try:
            return await self._connections.send_request(url, path, body, token, timeout_seconds)
        except ConnectError as error:
            raise EndpointDownError(f"{url}: cannot connect: {error}") from error
        except ConnectionError as error:
            raise EndpointClosedError(f"{url}: {error!r}") from error
        except OSError as error:
            raise EndpointError(f"{url}: {error!r}") from error

    async def _get_token(self, url: str) -> str:
        """Return a token from the member at `url`. Concurrent callers share one password check."""
        if self._login is None:
            return ""
        task = self._token_requests.get(url)
        if task is None or (task.done() and task.exception()):
            task = asyncio.create_task(self._fetch_token(url, self._login))
            task.add_done_callback(discard_outcome)
            self._token_requests[url] = task
        return await asyncio.shield(task)

    def _discard_token(self, url: str, token: str) -> None:
        """Forget `token`, unless a concurrent caller has already replaced it."""
        task = self._token_requests.get(url)
        is_granted = task and task.done() and not (task.cancelled() or task.exception())
        if task and is_granted and task.result() == token:
            del self._token_requests[url]

    async def _fetch_token(self, url: str, login: MetadataLogin) -> str:
        request = authentication.AuthenticateRequest(login.user, login.password)
        status, body = await self._send_request(url, authentication.AUTHENTICATE_PATH, request)
        if authentication.AUTHENTICATION_DISABLED_TEXT.encode() in body:
            return ""  # The nodes can receive their login before authentication is enabled.
        return _decode_response(url, status, body).token

    def _check_header(self, url: str, header: etcd_messages.Header, minimum_revision: int) -> None:
        """Reject a reply from another cluster, or one older than a reply before its request."""
        if self._cluster_id not in ("", header.cluster_id):
            raise EndpointHistoryError(
                f"{url}: cluster ID is {header.cluster_id}, expected {self._cluster_id}"
            )
        if header.revision < minimum_revision:
            raise EndpointHistoryError(
                f"{url}: revision decreased from {minimum_revision} to {header.revision}"
            )
        self._cluster_id = header.cluster_id
        self._highest_revision = max(self._highest_revision, header.revision)

    async def close(self) -> None:
        """Close the connections."""
        for token_request in self._token_requests.values():
            token_request.cancel()
        await self.health.close()
        await self._connections.close()


def _is_token_rejection(token: str, status: int, body: bytes) -> bool:
    """Whether a new login may help. `token` is empty if authentication was disabled at the last."""
    if status in (401, 403) and not token:
        return True
    texts = authentication.TOKEN_REJECTION_TEXTS
    return status != 200 and any(text.encode() in body for text in texts)


def _decode_response(url: str, status: int, body: bytes) -> EtcdResponse:
    if status == 200:
        try:
            return etcd_messages.decode_message(body, EtcdResponse)
        except msgspec.DecodeError as error:
            raise EndpointError(f"{url}: not an etcd v3 reply: {error}") from error
    text = body[:300].decode(errors="replace").strip()
    if QUOTA_ERROR_TEXT in text:
        raise MetadataQuotaError(
            f"{url}: etcd {QUOTA_ERROR_TEXT}, so the outcome of the write is unknown; "
            f"if compaction does not bring etcd below its quota, {RAISE_QUOTA_ADVICE}"
        )
    if LARGE_MESSAGE_ERROR_TEXT in text:
        raise MessageTooLargeError(f"{url}: HTTP {status}: {text}")
    if advice := authentication.explain_refusal(status, text):
        raise MetadataAccessError(f"{url}: {advice} (HTTP {status})")
    is_invalid = status == 400 and not any(part in text for part in MEMBER_ERROR_TEXTS)
    error_class = MetadataRequestError if is_invalid else EndpointError
    raise error_class(f"{url}: HTTP {status}: {text}")
