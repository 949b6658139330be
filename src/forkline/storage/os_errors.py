"""The errors of the operating system that do not mean a damaged disk."""

import errno
from collections.abc import Iterator
from contextlib import contextmanager

from forkline.errors import StorageFullError

NO_SPACE_ERRNOS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)  # ENOSPC also means no free inode
TRANSIENT_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EAGAIN)


@contextmanager
def convert_no_space_errors(target: str) -> Iterator[None]:
    """Raise `StorageFullError` if the block fails for lack of space to write `target`."""
    try:
        yield
    except OSError as error:
        if error.errno not in NO_SPACE_ERRNOS:
            raise
        raise StorageFullError(f"cannot write {target}: {error}") from None
