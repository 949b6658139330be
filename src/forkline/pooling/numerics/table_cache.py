"""A cache of the arrays that the queries of one reduce derive from a partition."""

import threading
from collections.abc import Callable, Hashable
from typing import Any, Generic, Protocol, TypeVar

# What one query uses, such as slots, entries, sums and means, stays whatever its size.
_MIN_ITEM_COUNT = 6
_ITEM_OVERHEAD_BYTES = 2**10


class Sized(Protocol):
    @property
    def nbytes(self) -> int: ...


T = TypeVar("T", bound=Sized)
V = TypeVar("V")


class cache_attribute(Generic[V]):  # noqa: N801
    """Like `cached_property`, which before Python 3.12 holds one lock for all instances."""

    def __init__(self, compute: Callable[[Any], V]) -> None:
        self._compute = compute

    def __get__(self, instance: object, _: object) -> V:
        value = vars(instance)[self._compute.__name__] = self._compute(instance)
        return value


class _Item:
    def __init__(self) -> None:
        self.lock, self.size_bytes = threading.Lock(), 0
        self.value: Any = None


class TableCache:
    """Evicts the least recently used values above `max_bytes`. Thread-safe."""

    def __init__(self, max_bytes: int) -> None:
        self.max_bytes = self._free_bytes = max_bytes
        self._items: dict[Hashable, _Item] = {}
        self._lock = threading.Lock()

    def get_or_build(self, key: Hashable, build: Callable[[], T]) -> T:
        """Return the value of `key`. `build` may get other keys, but must not form a cycle."""
        with self._lock:
            item = self._items[key] = self._items.pop(key) if key in self._items else _Item()
        if item.value is None:
            with item.lock:
                if item.value is None:
                    item.value = build()
                    self._add_item(key, item)
        value: T = item.value
        return value

    def _add_item(self, key: Hashable, item: _Item) -> None:
        with self._lock:
            self._free_bytes += self._items.pop(key, item).size_bytes
            self._items[key], item.size_bytes = item, item.value.nbytes + _ITEM_OVERHEAD_BYTES
            self._free_bytes -= item.size_bytes
            while self._free_bytes < 0 and len(self._items) > _MIN_ITEM_COUNT:
                self._free_bytes += self._items.pop(next(iter(self._items))).size_bytes
