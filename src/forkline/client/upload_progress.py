"""The remaining time of an upload, which decides whether its request may be sent again."""

from collections.abc import Callable

STALL_SECONDS = 3.0  # without progress; longer than TCP's retransmission timeout on a slow link
# TCP's start and its losses understate the rate: after this fraction of an attempt's time until
# the deadline, by up to this factor.
MEASUREMENT_FRACTION = 1 / 3
MAX_RATE_ERROR = 2


class UploadProgress:
    """Extrapolates the mean rate of one attempt's upload. Times are monotonic."""

    def __init__(self, size: int, count_pending_bytes: Callable[[], int], now: float) -> None:
        self._size = self._pending_size = size
        self._count_pending_bytes = count_pending_bytes
        self._started_at = self._progressed_at = now

    def sample_progress(self, now: float) -> None:
        """Read the pending bytes. A stall is detected only if this is called periodically."""
        if self._pending_size and (size := self._count_pending_bytes()) < self._pending_size:
            self._pending_size, self._progressed_at = size, now

    def needs_whole_uplink(self, now: float, deadline: float, copy_count: int) -> bool:
        """Whether the upload can end by `deadline`, but not as one of `copy_count` copies.

        An upload that cannot is worth a copy, because the slow link may be its node's.
        """
        self.sample_progress(now)
        sent_size = self._size - self._pending_size
        if not sent_size or now - self._progressed_at >= STALL_SECONDS:
            return False
        elapsed_seconds = now - self._started_at
        remaining_seconds = elapsed_seconds * self._pending_size / sent_size
        is_rate_known = elapsed_seconds >= MEASUREMENT_FRACTION * (deadline - self._started_at)
        if is_rate_known and now + remaining_seconds / MAX_RATE_ERROR > deadline:
            return False
        return now + copy_count * remaining_seconds > deadline
