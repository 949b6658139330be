"""The budget for unread replies to requests that have taken effect, and so cannot get a 429."""

from collections import Counter, defaultdict
from typing import Protocol


class ResettableChannel(Protocol):
    def reset(self) -> None: ...


class UnreadReplies:
    """Past `max_size` bytes, resets the newest connections of the run that holds the most.

    A run's oldest replies can then always finish, and a run that holds little is not affected.
    """

    def __init__(self, max_size: int) -> None:
        self._max_size = max_size
        self._total_size = 0
        self._run_sizes: Counter[str] = Counter()
        self._run_ids: dict[ResettableChannel, str] = {}
        self._sizes_by_run: defaultdict[str, dict[ResettableChannel, int]] = defaultdict(dict)

    def add_reply(self, channel: ResettableChannel, run_id: str, size: int) -> None:
        self._run_ids[channel], self._sizes_by_run[run_id][channel] = run_id, size
        self._run_sizes[run_id] += size
        self._total_size += size
        while self._total_size > self._max_size and len(self._run_ids) > 1:
            [(largest_run_id, _)] = self._run_sizes.most_common(1)
            newest_channel = next(reversed(self._sizes_by_run[largest_run_id]))
            self.discard_reply(newest_channel)
            newest_channel.reset()

    def discard_reply(self, channel: ResettableChannel) -> None:
        if (run_id := self._run_ids.pop(channel, None)) is None:
            return
        size = self._sizes_by_run[run_id].pop(channel)
        self._run_sizes[run_id] -= size
        self._total_size -= size
        if not self._sizes_by_run[run_id]:
            del self._sizes_by_run[run_id], self._run_sizes[run_id]
