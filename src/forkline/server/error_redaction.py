"""Removes other teams' run IDs from the errors that describe the state of a node or of etcd."""

import re
from collections.abc import Callable

from forkline.errors import ForklineError

# Messages quote a run after the word "run", as the start of a stream ID, or as the end of a key.
_QUOTED_RUN_ID = re.compile(
    r"(?<=run ')[^']+|(?<=')[^'\s#]+(?=#)|(?<='forkline/runs/)[^']+|(?<='forkline/active/)[^']+"
)


def redact_run_ids(error: BaseException, is_permitted: Callable[[str], bool]) -> BaseException:
    """Return `error` without the run IDs that are not permitted.

    An error below 500 is about the request itself, and names only what its sender has named.
    """
    if not isinstance(error, ForklineError) or error.status < 500:
        return error
    message = _QUOTED_RUN_ID.sub(lambda x: x[0] if is_permitted(x[0]) else "...", str(error))
    if message == str(error):
        return error
    redacted = ForklineError(message, **error.details)
    vars(redacted).update(code=error.code, status=error.status)
    redacted.__cause__ = error  # for the log
    return redacted
