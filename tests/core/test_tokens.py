import pytest

from forkline.errors import ForbiddenError, InvalidRequestError, UnauthenticatedError
from forkline.tokens import Claims, create_token, verify_token

SECRET = "0123456789abcdef0123456789abcdef"


@pytest.mark.parametrize(
    "claims",
    [Claims("submit", "r1"), Claims("read"), Claims("operate", "a:b", 12.5), Claims("admin")],
)
def test_token_round_trips(claims):
    token = create_token(SECRET, claims.role, claims.run_id, claims.expires_at)
    assert verify_token(SECRET, token) == claims


def test_format_version_1_stays_valid():
    token = "fl1.WyJzdWJtaXQiLCJyMSIsMjAwMDAwMDAwMF0.Ls9EDxf0qNu8aIRvl8SZXQy8ApUfxG5Jd6YVHEET_1Q"
    assert verify_token(SECRET, token) == Claims("submit", "r1", 2000000000)


def test_any_changed_or_removed_character_invalidates_token():
    token = create_token(SECRET, "submit", "r1")
    for index, character in enumerate(token):
        for replacement in {"A", "B", ".", "é", ""} - {character}:
            with pytest.raises(UnauthenticatedError):
                verify_token(SECRET, token[:index] + replacement + token[index + 1 :])


def test_token_of_another_secret_is_rejected():
    with pytest.raises(UnauthenticatedError):
        verify_token(SECRET, create_token(SECRET + "x", "admin"))


def test_token_expires_at_its_expiry_time():
    claims = Claims("read", expires_at=100)
    claims.check_expiry(99.9)
    with pytest.raises(UnauthenticatedError, match="expired"):
        claims.check_expiry(100)


@pytest.mark.parametrize("run_id", ["r2", "r", "r10", None])
def test_run_scope_excludes_everything_else(run_id):
    with pytest.raises(ForbiddenError):
        Claims("operate", "r1").check_permission("read", run_id)


@pytest.mark.parametrize(
    ("arguments", "field"),
    [
        (("", "read"), "secret"),
        ((SECRET, "root"), "role"),
        ((SECRET, "submit"), "run_id"),
        ((SECRET, "admin", "r1"), "run_id"),
        ((SECRET, "read", "a/b"), "run_id"),
        ((SECRET, "read", None, float("nan")), "expires_at"),
    ],
)
def test_invalid_argument_is_named(arguments, field):
    with pytest.raises(InvalidRequestError, match=field):
        create_token(*arguments)
