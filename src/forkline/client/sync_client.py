"""The blocking client. Those of a process share one event loop on a daemon thread."""

import asyncio
import atexit
import contextlib
import functools
import os
import sys
import threading
import weakref
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Iterable
from concurrent.futures import Future, wait
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, Unpack

from forkline.client.async_client import AsyncClient, decode_records
from forkline.client.batch_window import DEFAULT_CONCURRENCY
from forkline.client.batches import (
    RecordLike,
    RequestBatch,
    encode_batches,
    encode_json,
)
from forkline.client.client_options import ClientArguments
from forkline.client.log_thread import LogThread
from forkline.errors import InvalidRequestError
from forkline.records import Record
from forkline.request_validation import convert_value, require_type

P = ParamSpec("P")
T = TypeVar("T")

# A finalizer can interrupt a thread that holds a lock for which the loop then waits.
CLOSE_TIMEOUT_SECONDS = 2.0

_lock = threading.RLock()  # reentrant, for finalizers
_loop: asyncio.AbstractEventLoop | None = None
_loop_thread: threading.Thread | None = None  # None if no thread could be started
_log_thread: LogThread | None = None


class _LoopThread(threading.Thread):
    """Runs `_loop`. The only code of the caller that can run here is a finalizer."""


def _run_blocking(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run `coroutine` on the loop and return its result. An interrupt cancels it."""
    if _is_loop_thread():
        coroutine.close()
        raise InvalidRequestError(
            "the garbage collector called a Client on the clients' own thread, where it cannot "
            "wait; make the call outside a finalizer"
        )
    future = asyncio.run_coroutine_threadsafe(coroutine, _get_loop())
    try:
        _run_loop_without_thread(future)
        return future.result()
    finally:
        future.cancel()


def _run_loop_without_thread(future: Future[Any]) -> None:
    """Run the loop in this thread until `future` is done, unless the loop has its own thread."""
    if _loop and not _loop_thread:
        with _lock:
            if not _loop.is_running():  # as it is if this is a finalizer
                # asyncio refuses a second loop in one thread, although the caller's is blocked.
                outer_loop = asyncio._get_running_loop()
                asyncio._set_running_loop(None)
                try:
                    _loop.run_until_complete(asyncio.wrap_future(future, loop=_loop))
                finally:
                    asyncio._set_running_loop(outer_loop)


def _is_loop_thread() -> bool:
    return isinstance(threading.current_thread(), _LoopThread)


def _schedule_cleanup(cleanup: Callable[[], Coroutine[Any, Any, None]]) -> Future[None] | None:
    """Start `cleanup` if the loop exists. Unlike `_run_blocking`, this is safe in a finalizer."""
    return asyncio.run_coroutine_threadsafe(cleanup(), _loop) if _loop else None


def _get_loop() -> asyncio.AbstractEventLoop:
    global _loop, _loop_thread, _log_thread
    with _lock:
        if _loop is None:
            # Not the application's loop policy. Windows' select() handles too few sockets.
            if sys.platform == "win32":
                _loop = asyncio.ProactorEventLoop()
            else:
                _loop = asyncio.SelectorEventLoop()
            loop_thread = _LoopThread(target=_loop.run_forever, name="forkline-client", daemon=True)
            # Python 3.12 starts no thread once the main thread has returned.
            with contextlib.suppress(RuntimeError):
                loop_thread.start()
                _loop_thread = loop_thread
                _log_thread = LogThread(loop_thread)
                _log_thread.start()
        return _loop


def _reset_after_fork() -> None:
    """Forget the loop, whose thread does not exist in a forked process.

    It must not be closed: its epoll object and its connections are shared with the parent.
    """
    global _lock, _loop, _loop_thread, _log_thread
    _lock, _loop, _loop_thread, _log_thread = threading.RLock(), None, None, None


if hasattr(os, "register_at_fork"):  # Windows has no fork
    os.register_at_fork(after_in_child=_reset_after_fork)


def _call_with_builtins(
    method: Callable[..., T], client: AsyncClient, /, *args: object, **kwargs: object
) -> T:
    """Consume the caller's iterables and mappings in its own thread, and then call `method`."""
    values = {name: convert_value(value) for name, value in kwargs.items()}
    return method(client, *map(convert_value, args), **values)


def _wrap_method(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method, assigned=("__name__", "__doc__", "__annotations__"))
    def call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return _run_blocking(_call_with_builtins(method, self._client, *args, **kwargs))

    return call


def _wrap_generator(
    method: Callable[Concatenate[AsyncClient, P], AsyncGenerator[T, None]],
) -> Callable[Concatenate["Client", P], Generator[T, None, None]]:
    @functools.wraps(method, assigned=("__name__", "__doc__"))
    def iterate(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Generator[T, None, None]:
        # If this generator is abandoned, the event loop's finalizer hook closes `items`.
        items = _call_with_builtins(method, self._client, *args, **kwargs)
        while (item := _run_blocking(_get_next(items))) is not None:
            yield item

    return iterate


async def _get_next(items: AsyncGenerator[T, None]) -> T | None:
    return await anext(items, None)


class Client:
    """A blocking client of a cluster, with the arguments, methods and errors of `AsyncClient`.

    It may be shared by threads, inherited by a forked process, and called while an event loop
    runs, as in a notebook.
    """

    def __init__(
        self, urls: str | Iterable[str] | None = None, **options: Unpack[ClientArguments]
    ) -> None:
        self._client = AsyncClient(urls, **options)
        self.urls = self._client.urls
        weakref.finalize(self, _schedule_cleanup, self._client.close).atexit = False
        _open_clients.add(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections. A later request opens new ones."""
        if (closing := _schedule_cleanup(self._client.close)) and not _is_loop_thread():
            _run_loop_without_thread(closing)
            wait([closing], CLOSE_TIMEOUT_SECONDS)

    create_run = _wrap_method(AsyncClient.create_run)
    get_run = _wrap_method(AsyncClient.get_run)
    get_submission_options = _wrap_method(AsyncClient.get_submission_options)
    get_roster = _wrap_method(AsyncClient.get_roster)
    export_roster = _wrap_method(AsyncClient.export_roster)
    get_missing_workers = _wrap_method(AsyncClient.get_missing_workers)
    list_runs = _wrap_generator(AsyncClient.list_runs)
    issue_request_id = _wrap_method(AsyncClient.issue_request_id)
    edit_labels = _wrap_method(AsyncClient.edit_labels)
    delete_run = _wrap_method(AsyncClient.delete_run)
    pin_run = _wrap_method(AsyncClient.pin_run)
    unpin_run = _wrap_method(AsyncClient.unpin_run)
    export_result = _wrap_method(AsyncClient.export_result)
    begin_restore = _wrap_method(AsyncClient.begin_restore)
    get_run_content = _wrap_method(AsyncClient.get_run_content)
    restore_records = _wrap_method(AsyncClient.restore_records)
    finish_restore = _wrap_method(AsyncClient.finish_restore)
    restore_run = _wrap_method(AsyncClient.restore_run)
    submit_batch = _wrap_method(AsyncClient.submit_batch)
    get_result = _wrap_method(AsyncClient.get_result)
    seal = _wrap_method(AsyncClient.seal)
    evaluate_policy = _wrap_method(AsyncClient.evaluate_policy)
    evaluate_gate = _wrap_method(AsyncClient.evaluate_gate)
    get_survey = _wrap_method(AsyncClient.get_survey)
    count_late_records = _wrap_method(AsyncClient.count_late_records)
    get_explanation = _wrap_method(AsyncClient.get_explanation)
    compare = _wrap_method(AsyncClient.compare)
    find_runs = _wrap_method(AsyncClient.find_runs)
    rank_runs = _wrap_method(AsyncClient.rank_runs)
    find_regressions = _wrap_method(AsyncClient.find_regressions)
    summarize_tests = _wrap_method(AsyncClient.summarize_tests)
    export_scores = _wrap_method(AsyncClient.export_scores)
    export_ndjson = _wrap_generator(AsyncClient.export_ndjson)
    get_cluster_status = _wrap_method(AsyncClient.get_cluster_status)
    drain_node = _wrap_method(AsyncClient.drain_node)
    undrain_node = _wrap_method(AsyncClient.undrain_node)
    remove_node = _wrap_method(AsyncClient.remove_node)
    accept_losses = _wrap_method(AsyncClient.accept_losses)
    initialize_cluster = _wrap_method(AsyncClient.initialize_cluster)
    list_segments = _wrap_method(AsyncClient.list_segments)
    restore_segment = _wrap_method(AsyncClient.restore_segment)
    get_run_versions = _wrap_method(AsyncClient.get_run_versions)
    list_changes = _wrap_method(AsyncClient.list_changes)
    download_archive = _wrap_generator(AsyncClient.download_archive)
    upload_archive = _wrap_method(AsyncClient.upload_archive)
    restore_archived_run = _wrap_method(AsyncClient.restore_archived_run)
    promote_cluster = _wrap_method(AsyncClient.promote_cluster)
    start_scrub = _wrap_method(AsyncClient.start_scrub)

    # The methods below run the caller's iterators and callbacks, and decode records, in the
    # calling thread. On the shared loop that would stall every other request, or deadlock.

    def submit(self, run_id: str, record: RecordLike) -> str:
        """Return the record ID once `record` is durable on a quorum. See `AsyncClient.submit`."""
        return self.submit_batch(run_id, RequestBatch(encode_json(record), 1))[0]

    def submit_many(
        self,
        run_id: str,
        records: Iterable[RecordLike],
        *,
        concurrency: int = DEFAULT_CONCURRENCY,
        on_progress: Callable[[int], object] = lambda acknowledged_count: None,
    ) -> list[str]:
        """Send `records` in concurrent batches. See `AsyncClient.submit_many`."""
        return self.submit_batches(
            run_id, encode_batches(records), concurrency=concurrency, on_progress=on_progress
        )

    def submit_batches(
        self,
        run_id: str,
        batches: Iterable[RequestBatch],
        *,
        concurrency: int = DEFAULT_CONCURRENCY,
        on_progress: Callable[[int], object] = lambda acknowledged_count: None,
    ) -> list[str]:
        """Like `submit_many`, for records that are already encoded."""
        require_type("on_progress", on_progress, Callable, "a function")
        submission = self._client.start_submission(run_id, concurrency)
        try:
            for batch in batches:
                on_progress(_run_blocking(submission.add(batch)))
            on_progress(_run_blocking(submission.drain()))
        except Exception:
            _run_blocking(submission.drain())  # the batches before a failure of the caller's code
            raise
        finally:
            _run_blocking(submission.cancel())
        return submission.get_record_ids()

    def export_records(
        self, run_id: str, *, late: bool = False, raw: bool = False
    ) -> Generator[Record, None, None]:
        """Yield the records of `export_ndjson`, which has the same arguments and errors."""
        for chunk in self.export_ndjson(run_id, late=late, raw=raw):
            yield from decode_records(chunk)


_open_clients: weakref.WeakSet[Client] = weakref.WeakSet()


@atexit.register
def _close_open_clients() -> None:
    for client in list(_open_clients):
        client.close()
    if _log_thread:
        _log_thread.flush_records(CLOSE_TIMEOUT_SECONDS)
