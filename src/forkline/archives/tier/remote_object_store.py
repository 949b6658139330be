"""S3, Google Cloud Storage and Azure Blob Storage, through obstore."""

import re
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta

import obstore
from obstore.store import from_url

from forkline.archives.tier.object_store import MissingObjectError, ObjectStoreError
from forkline.errors import ConfigurationError

READ_CHUNK_BYTES = 2**20
PART_BYTES = 16 * 2**20  # S3 allows 10,000 parts, so an archive can have 156 GiB
MAX_CONCURRENT_PARTS = 2
# obstore's default limits a whole request to 30 s, which a large download exceeds.
REQUEST_TIMEOUT = timedelta(hours=1)
IDLE_TIMEOUT = timedelta(seconds=60)
MAX_RETRY_COUNT = 2  # the callers retry too, and report the error meanwhile

# obstore's messages quote the request's URL and the reply's body, and either can hold a credential:
# an Azure SAS token, or the key ID and session token that S3 echoes. So only these parts are kept.
_PUBLIC_DETAILS = re.compile(
    r"status code: (\d{3})|<Code>([A-Za-z]{1,64})</Code>|\b(error sending request|timed out)\b"
)


class RemoteObjectStore:
    """`ObjectStore` on a bucket. obstore reads the credentials from the process's environment."""

    def __init__(self, url: str) -> None:
        try:
            self._store = from_url(
                url,
                # These replace the environment's. Only an explicit endpoint can have http://.
                client_options={
                    "allow_http": True,
                    "timeout": REQUEST_TIMEOUT,
                    "read_timeout": IDLE_TIMEOUT,
                },
                retry_config={"max_retries": MAX_RETRY_COUNT},
            )
        except Exception as error:
            raise ConfigurationError(
                f"cannot configure object_store_url {url!r} from the environment variables of its "
                f"provider: {describe_error(error)}"
            ) from None

    async def write_object(self, key: str, content: bytes | AsyncIterator[bytes]) -> None:
        with _convert_errors("write", key):
            await obstore.put_async(
                self._store,
                key,
                content,
                chunk_size=PART_BYTES,
                max_concurrency=MAX_CONCURRENT_PARTS,
            )

    async def read_object(self, key: str) -> AsyncGenerator[bytes, None]:
        with _convert_errors("read", key):
            try:
                reply = await obstore.get_async(self._store, key)
                async for chunk in reply.stream(READ_CHUNK_BYTES):
                    yield bytes(chunk)
            except FileNotFoundError:
                raise MissingObjectError(f"the object store has no object {key!r}") from None

    async def list_keys(self, directory: str) -> list[str]:
        with _convert_errors("list", directory):
            entries = await obstore.list(self._store, directory).collect_async()
        return [entry["path"] for entry in entries]

    async def delete_object(self, key: str) -> None:
        with _convert_errors("delete", key), suppress(FileNotFoundError):
            await obstore.delete_async(self._store, key)


def describe_error(error: Exception) -> str:
    """Return the type of an obstore error, and those of its details that hold no credential."""
    if type(error).__name__ == "RustPanic":
        return "invalid request; check for a line break in a credential, or an endpoint without ://"
    details = ("".join(groups) for groups in _PUBLIC_DETAILS.findall(str(error)))
    return ", ".join(dict.fromkeys([type(error).__name__, *details]))


@contextmanager
def _convert_errors(operation: str, key: str) -> Iterator[None]:
    try:
        yield
    except MissingObjectError:
        raise
    except Exception as error:  # obstore exports no class for a panic
        message = f"cannot {operation} {key!r} in the object store: {describe_error(error)}"
        raise ObjectStoreError(message) from None
