"""Bearer tokens signed with the cluster's secret.

A token is `VERSION.CLAIMS.SIGNATURE`: its format version, a JSON array of claims and their
HMAC-SHA-256, both in unpadded base64url. Any node verifies it without a lookup, so only its expiry
or a new secret revokes it. The expiry is the last claim, where the fast path reads it.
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
_TEAM_TOKEN_VERSION = "fl2"  # of a token with a prefix or a subject
_FIELDS_BY_VERSION = {
    TOKEN_VERSION: ("role", "run_id", "expires_at"),
    _TEAM_TOKEN_VERSION: ("role", "run_id", "run_prefix", "subject", "expires_at"),
}
MAX_SUBJECT_LENGTH = 128
# Separates token signatures from the secret's other uses, such as peer authentication.
_KEY_PURPOSE = b"forkline token signing key"


@dataclass(frozen=True, slots=True)
class Claims:
    """What a token permits. The fields are the arguments of `create_token`."""

    role: Role
    run_id: str | None = None
    expires_at: float | None = None
    run_prefix: str | None = None
    subject: str | None = None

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
        if self.run_prefix is not None and not (run_id or "").startswith(self.run_prefix):
            raise ForbiddenError(
                f"the token is valid only for runs whose ID starts with {self.run_prefix!r}"
            )

    def covers_run(self, run_id: str) -> bool:
        """Return whether the token is valid for `run_id`, whatever its role."""
        return self.run_id in (None, run_id) and run_id.startswith(self.run_prefix or "")

    def narrow_prefix(self, prefix: str | None) -> str | None:
        """Return the prefix of those run IDs with `prefix` that the token's own prefix permits."""
        return self.run_prefix if (self.run_prefix or "").startswith(prefix or "") else prefix


def create_token(
    secret: str,
    role: Role,
    run_id: str | None = None,
    expires_at: float | None = None,
    *,
    run_prefix: str | None = None,
    subject: str | None = None,
) -> str:
    """Return a token for `Authorization: Bearer`.

    Args:
        secret: The cluster's secret.
        role: `submit`, `read`, `operate` (create, submit, read and seal) or `admin`.
        run_id: The only run that the token is valid for. Not allowed for `admin`.
        expires_at: Unix time at which the token expires; None for never.
        run_prefix: The token is valid only for runs whose ID starts with it. The role `submit`
            requires it or `run_id`.
        subject: Who holds the token. The log names it beside each change.

    Raises:
        InvalidRequestError: An argument is invalid.
    """
    if not secret:
        raise InvalidRequestError("secret must not be empty")
    if role not in PERMISSIONS_BY_ROLE:
        raise InvalidRequestError(f"role must be one of {list(PERMISSIONS_BY_ROLE)}, got {role!r}")
    if role == "submit" and run_id is None and run_prefix is None:
        raise InvalidRequestError("run_id is required for role 'submit', unless run_prefix is set")
    if run_id is not None and run_prefix is not None:
        raise InvalidRequestError(
            f"pass run_id or run_prefix, got both {run_id!r} and {run_prefix!r}"
        )
    if role == "admin" and run_id is not None:
        raise InvalidRequestError(f"run_id is not allowed for role 'admin', got {run_id!r}")
    for name, value in ("run_id", run_id), ("run_prefix", run_prefix):
        if value is not None and not re.fullmatch(RUN_ID_PATTERN, value):
            raise InvalidRequestError(f"{name} must match {RUN_ID_PATTERN}, got {value!r}")
    if subject is not None and not (
        0 < len(subject) <= MAX_SUBJECT_LENGTH and subject.isprintable()
    ):
        raise InvalidRequestError(
            f"subject must have 1 to {MAX_SUBJECT_LENGTH} printable characters, "
            f"got {subject!r:.200}"
        )
    if expires_at is not None and not math.isfinite(expires_at):
        raise InvalidRequestError(f"expires_at must be finite, got {expires_at!r}")
    claims = Claims(role, run_id, expires_at, run_prefix, subject)
    version = _TEAM_TOKEN_VERSION if run_prefix or subject else TOKEN_VERSION
    values = [getattr(claims, name) for name in _FIELDS_BY_VERSION[version]]
    message = f"{version}.{_encode_base64(json.dumps(values, separators=(',', ':')).encode())}"
    return f"{message}.{_sign_message(secret, message)}"


def verify_token(secret: str, token: str, previous_secret: str | None = None) -> Claims:
    """Return the claims of `token`. The caller checks their expiry on every use.

    Raises:
        UnauthenticatedError: `token` was created with neither `secret` nor `previous_secret`.
    """
    message, _, signature = token.rpartition(".")
    version, _, claims = message.partition(".")
    if not (
        token.isascii()
        and version in _FIELDS_BY_VERSION
        and any(
            hmac.compare_digest(signature, _sign_message(item, message))
            for item in (secret, previous_secret or secret)
        )
    ):
        raise UnauthenticatedError("the token is malformed or was signed with another secret")
    values = json.loads(base64.urlsafe_b64decode(claims + "=="))
    return Claims(**dict(zip(_FIELDS_BY_VERSION[version], values, strict=True)))


def derive_signing_key(secret: str) -> bytes:
    """Return the HMAC key of the tokens of `secret`."""
    return hmac.digest(secret.encode(), _KEY_PURPOSE, "sha256")


def _sign_message(secret: str, message: str) -> str:
    return _encode_base64(hmac.digest(derive_signing_key(secret), message.encode(), "sha256"))


def _encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()
