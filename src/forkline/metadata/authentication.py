"""etcd's password authentication, the only identity that its JSON gateway carries."""

import msgspec

AUTHENTICATE_PATH = "/v3/auth/authenticate"

# Parts of etcd's error messages. The HTTP statuses are ambiguous, and differ between versions.
AUTHENTICATION_DISABLED_TEXT = "authentication is not enabled"
MISSING_TOKEN_TEXT = "user name is empty"
PERMISSION_DENIED_TEXT = "permission denied"
TOKEN_REJECTION_TEXTS = (
    MISSING_TOKEN_TEXT,
    "invalid auth token",
    # A JWT predates a change of users or roles. The second text is that of etcd 3.4.16.
    "revision of auth store is old",
    "revision in header is old",
)

_ADVICE_BY_TEXT = {
    "CommonName of client": (
        "with authentication enabled, etcd's gateway refuses a client certificate that has a "
        "common name: issue --metadata-tls-certificate-file without one, and set --metadata-user "
        "and --metadata-password-file"
    ),
    MISSING_TOKEN_TEXT: (
        "etcd has authentication enabled: set --metadata-user and --metadata-password-file"
    ),
    "authentication failed": "etcd rejects --metadata-user or the --metadata-password-file",
    PERMISSION_DENIED_TEXT: (
        "etcd denies --metadata-user the request: grant it readwrite on the prefix 'forkline/', "
        "and the role root for compaction and defragmentation"
    ),
}
_MISSING_GATEWAY_ADVICE = (
    "no etcd v3 JSON gateway at this URL: use a client URL of etcd 3.4 or later, with "
    "enable-grpc-gateway set to true (a configuration file must set it explicitly); if etcd has "
    "--listen-client-http-urls, use one of those"
)


class AuthenticateRequest(msgspec.Struct):
    name: str
    password: str


def explain_refusal(status: int, text: str) -> str | None:
    """Return the setting to change if the reply shows a misconfiguration, else None."""
    if status == 404:
        return _MISSING_GATEWAY_ADVICE
    return next((advice for part, advice in _ADVICE_BY_TEXT.items() if part in text), None)
