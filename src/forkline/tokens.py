"""Bearer tokens signed with the cluster's secret.

A token is `fl1.CLAIMS.SIGNATURE`: format version, JSON claims and their HMAC-SHA-256, both in
unpadded base64url. Any node verifies it without a lookup, so only its expiry or a new secret
revokes it.
"""

import base64
import hmac
import json
import math
import re
import time
from dataclasses import dataclass
from typing import Literal

from forkline.errors import ForbiddenError, InvalidRequestError, UnauthenticatedError
from forkline.schema import RUN_ID_PATTERN

Role = Literal["submit", "read", "operate", "admin"]
Permission = Literal["submit", "read", "operate", "admin"]

PERMISSIONS_BY_ROLE: dict[Role, frozenset[Permission]] = {
    "submit": frozenset({"submit"}),
    "read": frozenset({"read"}),
    "operate": frozenset({"submit", "read", "operate"}),
    "admin": frozenset({"submit", "read", "operate", "admin"}),
}

TOKEN_VERSION = "fl1"
# Separates token signatures from the secret's other uses, such as peer authentication.
_KEY_PURPOSE = b"forkline token signing key"


@dataclass(frozen=True, slots=True)
class Claims:
    """What a token permits. `run_id` None means every run; `expires_at` is in Unix seconds."""

    role: Role
    run_id: str | None = None
    expires_at: float | None = None

    def check_expiry(self, now: float) -> None:
        """Raise `UnauthenticatedError` if the token has expired at Unix time `now`."""
        if self.expires_at is not None and now >= self.expires_at:
            expiry = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(max(self.expires_at, 0)))
            raise UnauthenticatedError(
                f"the token expired at {expiry} UTC", expires_at=self.expires_at
            )

    def check_permission(self, permission: Permission, run_id: str | None) -> None:
        """Raise `ForbiddenError` unless the token has `permission` on `run_id` (None: all runs)."""
        if permission not in PERMISSIONS_BY_ROLE[self.role]:
            raise ForbiddenError(f"a token with role {self.role!r} lacks permission {permission!r}")
        if self.run_id is not None and self.run_id != run_id:
            raise ForbiddenError(f"the token is valid only for run {self.run_id!r}")


def create_token(
    secret: str, role: Role, run_id: str | None = None, expires_at: float | None = None
) -> str:
    """Return a token for `Authorization: Bearer`.

    Args:
        secret: The cluster's secret.
        role: `submit`, `read`, `operate` (create, submit, read and seal) or `admin`.
        run_id: The only run that the token is valid for. Required for `submit`, optional for
            `read` and `operate`, not allowed for `admin`.
        expires_at: Unix time at which the token expires; None for never.

    Raises:
        InvalidRequestError: An argument is invalid.
    """
    if not secret:
        raise InvalidRequestError("secret must not be empty")
    if role not in PERMISSIONS_BY_ROLE:
        raise InvalidRequestError(f"role must be one of {list(PERMISSIONS_BY_ROLE)}, got {role!r}")
    if role == "submit" and run_id is None:
        raise InvalidRequestError("run_id is required for role 'submit'")
    if role == "admin" and run_id is not None:
        raise InvalidRequestError(f"run_id is not allowed for role 'admin', got {run_id!r}")
    if run_id is not None and not re.fullmatch(RUN_ID_PATTERN, run_id):
        raise InvalidRequestError(f"run_id must match {RUN_ID_PATTERN}, got {run_id!r}")
    if expires_at is not None and not math.isfinite(expires_at):
        raise InvalidRequestError(f"expires_at must be finite, got {expires_at!r}")
    claims = json.dumps([role, run_id, expires_at], separators=(",", ":"))
    message = f"{TOKEN_VERSION}.{_encode_base64(claims.encode())}"
    return f"{message}.{_sign_message(secret, message)}"


def verify_token(secret: str, token: str) -> Claims:
    """Return the claims of `token`. The caller checks their expiry on every use.

    Raises:
        UnauthenticatedError: `token` was not created with `secret`.
    """
    message, _, signature = token.rpartition(".")
    version, _, claims = message.partition(".")
    if not (
        token.isascii()
        and version == TOKEN_VERSION
        and hmac.compare_digest(signature, _sign_message(secret, message))
    ):
        raise UnauthenticatedError("the token is malformed or was signed with another secret")
    return Claims(*json.loads(base64.urlsafe_b64decode(claims + "==")))


def derive_signing_key(secret: str) -> bytes:
    """Return the HMAC key of the tokens of `secret`."""
    return hmac.digest(secret.encode(), _KEY_PURPOSE, "sha256")


def _sign_message(secret: str, message: str) -> str:
    return _encode_base64(hmac.digest(derive_signing_key(secret), message.encode(), "sha256"))


def _encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()
