"""The connections that wait for a TLS handshake, which costs as much as dozens of requests."""

from collections import OrderedDict
from collections.abc import Iterator


class HandshakeQueue:
    """Descriptors, of which the newest and the oldest take turns.

    In arrival order alone, a readiness probe would wait behind a whole burst of sandboxes, and the
    orchestrator would take the node out of service. In the reverse order alone, the first sandboxes
    of a long burst would wait until its end. journal/tls-overload.md compares the three.
    """

    def __init__(self, max_length: int) -> None:
        self._max_length = max_length
        self._descriptors: OrderedDict[int, None] = OrderedDict()
        self._is_newest_next = False

    def __len__(self) -> int:
        return len(self._descriptors)

    def __iter__(self) -> Iterator[int]:
        return iter(self._descriptors)

    def add_descriptor(self, descriptor: int) -> int | None:
        """Append `descriptor` unless it is queued. Return the oldest one if that was evicted."""
        self._descriptors[descriptor] = None
        return self._descriptors.popitem(last=False)[0] if len(self) > self._max_length else None

    def discard_descriptor(self, descriptor: int) -> None:
        """Remove `descriptor` if it is queued."""
        self._descriptors.pop(descriptor, None)

    def pop_descriptor(self) -> int:
        """Remove and return the descriptor whose handshake is next."""
        is_newest, self._is_newest_next = self._is_newest_next, not self._is_newest_next
        return self._descriptors.popitem(last=is_newest)[0]
