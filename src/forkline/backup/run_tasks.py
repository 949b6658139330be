"""Working on the runs of a backup side by side, so that one failed run stops no other."""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from forkline.client import Client
from forkline.errors import ForbiddenError, ForklineError, UnauthenticatedError, UnreachableError

T = TypeVar("T")
U = TypeVar("U")

CONCURRENT_CALL_COUNT = 4
# Each failure can cost a timeout, so after this many the cluster must show that it still serves.
FAILURES_PER_CLUSTER_CHECK = 8


@dataclass
class BackupSummary:
    manifest_path: Path | str
    run_counts: Counter[str]  # by state
    failures: dict[str, str]  # the runs that the backup did not save, with the reasons
    restore_errors: dict[str, ForklineError] = field(default_factory=dict)  # by run ID
    is_incremental: bool = False  # `run_counts` then has only the runs that may have changed
    incomplete_run_ids: list[str] = field(default_factory=list)  # restored without late records
    # The errors of the damaged manifests with which the backup could not be compared.
    comparison_errors: list[str] = field(default_factory=list)


@contextmanager
def record_failure(client: Client, run_id: str, errors: dict[str, ForklineError]) -> Iterator[None]:
    """Add the block's error to `errors`. Raise only an error that every run would meet."""
    try:
        yield
    except (UnauthenticatedError, ForbiddenError, UnreachableError):
        raise
    except ForklineError as error:
        errors[run_id] = error
        if len(errors) % FAILURES_PER_CLUSTER_CHECK == 0:
            next(client.list_runs("deleted", prefix=run_id), None)


def map_concurrently(function: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
    """Like `Executor.map`, which would first submit all of `items`."""
    with ThreadPoolExecutor(CONCURRENT_CALL_COUNT) as executor:
        futures: deque[Future[U]] = deque()
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) > CONCURRENT_CALL_COUNT:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
