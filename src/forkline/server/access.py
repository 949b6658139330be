"""Access control: tokens if the node has a secret, and a browser check if it has none."""

import time
from collections.abc import Sequence
from functools import lru_cache, partial

from forkline.errors import UnauthenticatedError, WrongClusterError
from forkline.schema import CLUSTER_ID_HEADER
from forkline.server.http.parsing import RequestHead
from forkline.settings import NodeSettings
from forkline.tokens import Claims, Permission, verify_token
from forkline.utils.browser_guard import refuse_foreign_page

_TOKEN_CACHE_SIZE = 16_384


def check_cluster_id(head: RequestHead, cluster_id: str) -> None:
    """Raise `WrongClusterError` if `head` names another cluster than `cluster_id`."""
    expected_id = head.get_header(CLUSTER_ID_HEADER.lower().encode())
    if expected_id not in ("", cluster_id):
        raise WrongClusterError(
            f"this node belongs to cluster {cluster_id}, got {CLUSTER_ID_HEADER} "
            f"{expected_id[:200]!r}"
        )


class AccessPolicy:
    """Decides from a head alone, so a refusal cannot reveal whether a run exists."""

    def __init__(self, settings: NodeSettings) -> None:
        self._advertised_host = settings.advertised_host
        # Only valid tokens are cached: lru_cache stores no exception.
        self._verify_token = (
            lru_cache(_TOKEN_CACHE_SIZE)(
                partial(verify_token, settings.secret, previous_secret=settings.previous_secret)
            )
            if settings.secret
            else None
        )

    def authorize_request(
        self, head: RequestHead, permission: Permission, run_ids: Sequence[str | None]
    ) -> Claims | None:
        """Return the claims that permit the request, or None if the node has no secret.

        In `run_ids`, None stands for all runs and the cluster.

        Raises:
            UnauthenticatedError: The token is missing, invalid or expired.
            ForbiddenError: The token lacks `permission`, or a foreign page sent the request.
        """
        if self._verify_token is None:
            refuse_foreign_page(
                head.get_header(b"host"),
                head.get_header(b"origin"),
                head.get_header(b"sec-fetch-site"),
                self._advertised_host,
                # The fast path ignores this header. A browser's POST has an Origin.
                has_language=head.method != "POST" and b"accept-language" in head.headers,
            )
            return None
        scheme, _, token = head.get_header(b"authorization").partition(" ")
        if scheme.lower() != "bearer":
            raise UnauthenticatedError("the header 'Authorization: Bearer TOKEN' is required")
        claims = self._verify_token(token.strip())
        claims.check_expiry(time.time())
        for run_id in run_ids:
            claims.check_permission(permission, run_id)
        return claims
