"""Opening a bucket through obstore, and reporting its errors without a credential."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta

from obstore.store import ObjectStore, from_url

from forkline.errors import ConfigurationError, ForklineError, ObjectStoreError

# obstore's default limits a whole request to 30 s, which a large download exceeds.
REQUEST_TIMEOUT = timedelta(hours=1)
IDLE_TIMEOUT = timedelta(seconds=60)
# obstore's idle timeout also runs while a request's body is sent, so large bodies get a longer one.
MAX_SMALL_BODY_BYTES = 2**18
UPLOAD_IDLE_TIMEOUT = timedelta(minutes=20)
MAX_RETRY_COUNT = 2  # the callers retry too, and report the error meanwhile

# obstore's messages quote the request's URL and the reply's body, and either can hold a credential:
# an Azure SAS token, or the key ID and session token that S3 echoes. So only these parts are kept.
_PUBLIC_DETAILS = re.compile(
    r"status code: (\d{3})|<Code>([A-Za-z]{1,64})</Code>|\b(error sending request|timed out)\b"
)


def open_bucket(url: str, *, is_for_uploads: bool = False) -> ObjectStore:
    """obstore reads the credentials from the process's environment.

    With `is_for_uploads`, the store is for bodies of more than `MAX_SMALL_BODY_BYTES`.
    """
    try:
        return from_url(
            url,
            # These replace the environment's. Only an explicit endpoint can have http://.
            client_options={
                "allow_http": True,
                "timeout": REQUEST_TIMEOUT,
                "read_timeout": UPLOAD_IDLE_TIMEOUT if is_for_uploads else IDLE_TIMEOUT,
            },
            retry_config={"max_retries": MAX_RETRY_COUNT},
        )
    except Exception as error:
        raise ConfigurationError(
            f"cannot configure the object store {url!r} from the environment variables of its "
            f"provider: {describe_error(error)}"
        ) from None


def describe_error(error: Exception) -> str:
    """Return the type of an obstore error, and those of its details that hold no credential."""
    if type(error).__name__ == "RustPanic":
        return "invalid request; check for a line break in a credential, or an endpoint without ://"
    details = ("".join(groups) for groups in _PUBLIC_DETAILS.findall(str(error)))
    return ", ".join(dict.fromkeys([type(error).__name__, *details]))


@contextmanager
def convert_errors(operation: str, key: str) -> Iterator[None]:
    try:
        yield
    except ForklineError:
        raise
    except Exception as error:  # obstore exports no class for a panic
        message = f"cannot {operation} {key!r} in the object store: {describe_error(error)}"
        raise ObjectStoreError(message) from None
