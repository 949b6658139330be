"""The file's name in the errors of an import."""

import contextlib
import gzip
import zlib
from collections.abc import Iterator, Mapping

from forkline.errors import InvalidRecordError, RunIncompleteError
from forkline.records.validation import prefix_error


@contextlib.contextmanager
def name_file_in_errors(name: str) -> Iterator[None]:
    """Prefix the message of an import error with the file's `name`."""
    try:
        yield
    except InvalidRecordError as error:
        raise prefix_error(error, name, file=name) from None
    except RunIncompleteError as error:
        raise RunIncompleteError(f"{name}: {error}") from None
    except (EOFError, zlib.error, gzip.BadGzipFile) as error:
        raise InvalidRecordError(f"{name}: the gzip stream is damaged: {error}") from None


class ExcludedLogError(InvalidRecordError):
    """A log cannot be imported with the options, and `where` selects another task."""


@contextlib.contextmanager
def mark_excluded_task(task: str | None, where: Mapping[str, str]) -> Iterator[None]:
    """Raise `ExcludedLogError` for an error in the log of a `task` that `where` excludes."""
    try:
        yield
    except InvalidRecordError as error:
        if task is None or where.get("task", task) == task:
            raise
        raise ExcludedLogError(f"--where excludes its task {task!r}, and {error}") from None
