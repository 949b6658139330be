"""From a request's bytes to its handler: routing, access control and admission."""

import logging
import re
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Any

import msgspec

from forkline.errors import (
    ForklineError,
    InvalidRequestError,
    LimitExceededError,
    OverloadedError,
    UnauthenticatedError,
    UnsupportedEncodingError,
    WrongClusterError,
)
from forkline.metadata.model import format_cluster_id
from forkline.schema import CLUSTER_ID_HEADER, RUN_ID_PATTERN
from forkline.server.access import AccessPolicy, check_cluster_id
from forkline.server.error_redaction import redact_run_ids
from forkline.server.handlers import Backend
from forkline.server.http.decompression import CONTENT_ENCODINGS
from forkline.server.http.http_context import ConvertedRequests, HttpRequest
from forkline.server.http.http_limits import (
    MAX_CONCURRENT_REQUESTS,
    SMALL_BODY_BYTES,
    derive_limits,
)
from forkline.server.http.parsing import RequestHead, parse_head
from forkline.server.http.responses import Response, build_problem_response
from forkline.server.metrics import Metrics
from forkline.server.openapi import build_openapi_document
from forkline.server.query_parameters import GateQuery, RankQuery, RunListQuery
from forkline.server.routes import ROUTES, STAGE_ROUTE, SUBMIT_ROUTE
from forkline.server.routing import UNMATCHED_ROUTE_NAME, Route, match_route, parse_query
from forkline.server.submission import Submitter, build_acknowledgement
from forkline.service.cluster_service import ClusterService
from forkline.service.run_service import RunService
from forkline.settings import NodeSettings
from forkline.tokens import derive_signing_key
from forkline.utils.concurrency import BackgroundTasks
from forkline.utils.url_digests import URL_DIGESTS_HEADER

logger = logging.getLogger(__name__)

_ROUTES_BY_NAME = {route.name: route for route in ROUTES}
_SUBMIT_ROUTE_NAME = SUBMIT_ROUTE.name
_RUN_ID = re.compile(RUN_ID_PATTERN)
_HEAD_CACHE_SIZE = 8192
_MAX_CACHED_HEAD_BYTES = 1024
_URL_DIGESTS_NAME = URL_DIGESTS_HEADER.lower().encode()


class Application:
    """The Forkline API of one ingress process."""

    def __init__(
        self,
        settings: NodeSettings,
        runs: RunService,
        cluster: ClusterService,
        metrics: Metrics,
        cluster_id: bytes,
        list_unknown_digests: Callable[[list[str]], list[str]],
        is_restored_copy: Callable[[], bool | None] = lambda: False,
    ) -> None:
        self._list_unknown_digests = list_unknown_digests
        self._is_restored_copy = is_restored_copy
        self._cluster_id = format_cluster_id(cluster_id)
        self.common_headers = f"{CLUSTER_ID_HEADER}: {self._cluster_id}\r\n".encode()
        secrets = settings.secret, settings.previous_secret
        self.signing_keys = [derive_signing_key(secret) for secret in secrets if secret]
        self._access = AccessPolicy(settings)
        self._submitter = Submitter(runs, metrics, derive_limits(settings).max_buffered_bytes)
        self._backend = Backend(
            node_name=settings.name,
            access=self._access,
            runs=runs,
            cluster=cluster,
            metrics=metrics,
            submitter=self._submitter,
            openapi_document=msgspec.json.encode(build_openapi_document(ROUTES)),
        )
        self._tasks = BackgroundTasks()
        self._request_counts = Counter[str]()
        # The sandboxes of a run send heads that differ only in a few values of Content-Length.
        self._get_cached_request = lru_cache(_HEAD_CACHE_SIZE)(self._build_request)

    def prepare_request(self, head: bytes) -> HttpRequest:
        """Return what follows from `head`. Raises `BadRequestError` if it is malformed."""
        is_cached = len(head) <= _MAX_CACHED_HEAD_BYTES
        request = self._get_cached_request(head) if is_cached else self._build_request(head)
        if request.rejection and request.rejection.status == UnauthenticatedError.status:
            request = self._build_request(head)  # It may be an expiry, and a clock can go back.
        try:
            if request.expiring_claims is not None:
                request.expiring_claims.check_expiry(time.time())
            if request.url_digests:
                self._check_url_digests(request.url_digests.split(","))
        except (UnauthenticatedError, WrongClusterError) as error:
            return msgspec.structs.replace(request, rejection=build_problem_response(error))
        return request

    def handle_request(
        self,
        request: HttpRequest,
        body: bytes,
        respond: Callable[[Response], None],
        has_client_left: Callable[[], bool],
    ) -> None:
        """Call `respond` exactly once, now or later."""
        is_small = len(body) <= SMALL_BODY_BYTES and not request.content_encoding
        if request.rejection is not None:
            respond(request.rejection)
        elif self.is_permitted_submission(request) and is_small:
            self._submitter.submit_small_body(request, body, respond)
        else:
            if _ROUTES_BY_NAME[request.route_name].takes_request_id or isinstance(
                request.query, RankQuery
            ):
                request = msgspec.structs.replace(request, has_client_left=has_client_left)
            self._tasks.start(self._run_handler(request, body, respond))

    def is_permitted_submission(self, request: HttpRequest) -> bool:
        """Return whether `request` may submit the records of its body."""
        return request.route_name == _SUBMIT_ROUTE_NAME and request.rejection is None

    def get_run_headers(self, run_id: str) -> bytes:
        return self._submitter.get_run_headers(run_id)

    def build_acknowledgement(self, record_ids: list[str]) -> Response:
        return build_acknowledgement(record_ids)

    def get_append_delay(self, arrival_time: float, size: int) -> float:
        return self._backend.runs.get_append_delay(arrival_time, size)

    def send_appends(self) -> None:
        self._backend.runs.send_appends()

    def submit_converted(self, requests: ConvertedRequests) -> bool:
        return self._submitter.submit_converted(requests)

    async def _run_handler(
        self, request: HttpRequest, body: bytes, respond: Callable[[Response], None]
    ) -> None:
        route = _ROUTES_BY_NAME[request.route_name]
        is_limited = route.permission in ("read", "operate")
        # Dashboards must not delay a decision, so gates and changes are counted apart from reads.
        kind = "gate" if route.query_type is GateQuery else str(route.permission)
        self._request_counts[kind] += 1
        try:
            if is_limited and self._request_counts[kind] > MAX_CONCURRENT_REQUESTS:
                raise OverloadedError(
                    f"the process handles its limit of {MAX_CONCURRENT_REQUESTS} {kind} requests"
                )
            response = await route.handler(self._backend, request, body)
        except Exception as error:
            claims = request.claims
            response = build_problem_response(
                redact_run_ids(error, claims.covers_run) if claims else error
            )
        finally:
            self._request_counts[kind] -= 1
        if route.permission in ("operate", "admin"):
            _log_operation(request, response)
        respond(response)

    def _check_url_digests(self, digests: list[str]) -> None:
        if unknown_digests := self._list_unknown_digests(digests):
            raise WrongClusterError(
                f"{len(unknown_digests)} of the URLs in {URL_DIGESTS_HEADER} are unknown to "
                f"cluster {self._cluster_id}",
                cluster_id=self._cluster_id,
                unknown_url_digests=unknown_digests,
                is_restored_copy=self._is_restored_copy(),
            )

    def _build_request(self, head_bytes: bytes) -> HttpRequest:
        head = parse_head(head_bytes)
        route_name = UNMATCHED_ROUTE_NAME
        try:
            route, parameters = match_route(ROUTES, head)
            route_name = route.name
            return self._admit_request(head, route, parameters)
        except ForklineError as error:
            rejection = build_problem_response(error)
            return HttpRequest(head=head, route_name=route_name, rejection=rejection)

    def _admit_request(
        self, head: RequestHead, route: Route[Backend], parameters: dict[str, str]
    ) -> HttpRequest:
        check_cluster_id(head, self._cluster_id)
        run_ids = {name: value for name, value in parameters.items() if name.endswith("run_id")}
        claims, is_list = None, issubclass(route.query_type, (RunListQuery, RankQuery))
        if route.permission is not None:
            scopes: Sequence[str | None] = (
                [*run_ids.values()] if run_ids and not route.needs_all_runs else [None]
            )
            claims = self._access.authorize_request(
                head, route.permission, [] if is_list else scopes
            )
        # Probes and links append parameters of their own to public routes.
        query: Any = parse_query(head.query, route.query_type) if route.permission else None
        if claims and is_list and route.body_type:  # The handler checks the runs of the body.
            assert route.permission
            claims.check_permission(route.permission, claims.run_id or claims.run_prefix)
        elif claims and is_list and getattr(query, "runs", None):
            assert route.permission
            self._access.authorize_request(head, route.permission, query.parse_run_ids())
        elif claims and is_list:
            assert route.permission
            query = msgspec.structs.replace(query, prefix=claims.narrow_prefix(query.prefix))
            claims.check_permission(route.permission, None if claims.run_id else query.prefix)
        for name, run_id in run_ids.items():
            if not _RUN_ID.fullmatch(run_id):
                raise InvalidRequestError(f"{name} must match {RUN_ID_PATTERN}, got {run_id!r}")
        if head.body_size is not None and head.body_size > route.max_body_size:
            raise LimitExceededError(
                f"the body exceeds the limit of {route.max_body_size} bytes, got {head.body_size}"
            )
        encoding = head.get_header(b"content-encoding").lower()
        compressions = CONTENT_ENCODINGS if route is SUBMIT_ROUTE or route is STAGE_ROUTE else ()
        if encoding not in ("", "identity", *compressions):
            raise UnsupportedEncodingError(
                f"only records can be sent as gzip or zstd, got Content-Encoding {encoding!r}"
            )
        return HttpRequest(
            head=head,
            route_name=route.name,
            max_body_size=route.max_body_size,
            content_encoding=encoding if encoding in compressions else "",
            resource_id=next(iter(parameters.values()), ""),
            other_run_id=parameters.get("other_run_id", ""),
            query=query,
            claims=claims,
            expiring_claims=claims if claims and claims.expires_at is not None else None,
            url_digests=head.get_header(_URL_DIGESTS_NAME) if route.permission else "",
        )


def _log_operation(request: HttpRequest, response: Response) -> None:
    fields = {
        "route": request.route_name,
        "resource": request.resource_id,
        "status": response.status,
        "subject": request.claims and request.claims.subject,
    }
    logger.info("operation finished", extra=fields)
