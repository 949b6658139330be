"""Errors that cross a process boundary. Each has a stable `code` and an HTTP `status`."""

from typing import Any, ClassVar


class ForklineError(Exception):
    """Base class. `details` become extension members of the RFC 9457 problem document."""

    code: ClassVar[str] = "internal_error"
    status: ClassVar[int] = 500
    _classes_by_code: ClassVar[dict[str, type["ForklineError"]]] = {}

    def __init__(self, message: str, **details: Any) -> None:
        super().__init__(message)
        self.details = details

    def __init_subclass__(cls) -> None:
        ForklineError._classes_by_code.setdefault(cls.code, cls)


def build_error(code: str, message: str, details: dict[str, Any]) -> ForklineError:
    """Rebuild the error that another process reported with `code`."""
    return ForklineError._classes_by_code.get(code, ForklineError)(message, **details)


class InvalidRequestError(ForklineError, ValueError):
    """A run ID, run configuration or request parameter is invalid."""

    code = "invalid_request"
    status = 422


class InvalidRecordError(ForklineError, ValueError):
    """A record is invalid. No record of the request was stored."""

    code = "invalid_record"
    status = 422


class LimitExceededError(InvalidRecordError):
    """The input is past a stated size limit."""

    code = "limit_exceeded"
    status = 413


class UnauthenticatedError(ForklineError):
    """The token is missing, invalid or expired."""

    code = "unauthenticated"
    status = 401


class ForbiddenError(ForklineError):
    """The token does not permit the request."""

    code = "forbidden"
    status = 403


class NotFoundError(ForklineError):
    """The path or node does not exist."""

    code = "not_found"
    status = 404


class RunNotFoundError(NotFoundError):
    """The run was never created."""

    code = "run_not_found"


class RunDeletedError(ForklineError):
    """The run was deleted. Its ID cannot be used again."""

    code = "run_deleted"
    status = 410


class ConflictError(ForklineError):
    """The request contradicts the current state."""

    code = "conflict"
    status = 409


class RunExistsError(ConflictError):
    """The run exists with a different configuration."""

    code = "run_exists"


class RunIncompleteError(ConflictError):
    """The run is empty, or some of its expected workers have no record. It stays open."""

    code = "run_incomplete"


class RunSealedError(ConflictError):
    """Some records are not in the sealed set. They are stored durably as late records."""

    code = "run_sealed"

    @property
    def late_record_ids(self) -> list[str]:
        return list(self.details["late_record_ids"])


class PartsMissingError(ConflictError):
    """A part of the transaction is no longer stored. Send all parts again, and commit those."""

    code = "parts_missing"


class OverloadedError(ForklineError):
    """A bounded queue is full. Nothing was stored; retry after a delay."""

    code = "overloaded"
    status = 429


class UnavailableError(ForklineError):
    """No quorum answered before the deadline. The outcome is unknown; a retry is safe."""

    code = "unavailable"
    status = 503


class RequestDroppedError(UnavailableError):
    """A node makes no further attempt at a change. An earlier attempt may have taken effect."""


class RequestExpiredError(RequestDroppedError):
    """The cluster no longer knows whether a request with this ID has taken effect."""

    code = "request_expired"
    status = 412


class RequestSupersededError(ConflictError):
    """No copy of the request with this ID has taken effect, or will. Repeat it with a new ID."""

    code = "request_superseded"
    status = 412


class WrongClusterError(ConflictError):
    """The node belongs to another cluster than the request names. Nothing was stored."""

    code = "wrong_cluster"
    status = 421


class UnreachableError(ForklineError):
    """No node accepted a connection from the client. Nothing was sent; a retry is safe."""

    code = "unreachable"
    status = 503


class StorageFullError(ForklineError):
    """Too many replicas are short of disk space to acknowledge a write. A retry is safe."""

    code = "storage_full"
    status = 507


class ObjectStoreError(UnavailableError):
    """A request to the object store has failed. A write or a deletion may still take effect."""


class CorruptDataError(ForklineError):
    """Stored or received bytes fail their checksum or violate their format."""

    code = "corrupt_data"


class BadRequestError(ForklineError):
    """The request is not well-formed HTTP/1.1."""

    code = "bad_request"
    status = 400


class MethodNotAllowedError(ForklineError):
    """The path exists, but not with this method."""

    code = "method_not_allowed"
    status = 405


class RequestTimeoutError(ForklineError):
    """The client sent the request too slowly. Nothing was stored."""

    code = "request_timeout"
    status = 408


class UnsupportedEncodingError(ForklineError):
    """The request body has a `Content-Encoding` that its route does not accept."""

    code = "unsupported_encoding"
    status = 415


class HeadersTooLargeError(ForklineError):
    """The request line and headers are past their size limit."""

    code = "headers_too_large"
    status = 431


class ConfigurationError(ForklineError, ValueError):
    """A node or local cluster cannot start with its settings."""

    code = "invalid_configuration"


class SupersededError(Exception):
    """Another process has this node's name. Unlike a `ForklineError`, it is never retried."""
