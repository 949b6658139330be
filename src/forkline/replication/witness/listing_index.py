"""The index by which a node finds its copies of the runs that match a filter, in either order.

A run has one term for its state and one for each label, and an empty entry ORDER/TERM/POSITION for
each term in each order. A position encodes the creation time and the ID, so that it sorts as the
list does.
"""

import heapq
import struct
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_hexdigest

from forkline.metadata.model import Run
from forkline.schema import RunFilter, RunOrder
from forkline.storage.sorted_table import SortedTable

MAX_SCANNED_ENTRIES = 2000  # for each term in one search, which so delays a write by milliseconds
# In the order of a run's life, so that a run that changes between two scans is in one of them.
LIVE_STATES = ("open", "sealing", "sealed")
# A restored store can undo an unconfirmed deletion, so a list of all runs must find such a run.
DELETING_TERM = "deleting"
_END = "\x7f"  # sorts after every position
_KEY_PREFIXES: dict[RunOrder, str] = {"id": "i/", "newest": "t/"}
_REVERSAL = {code: 0x20 + 0x7E - code for code in range(0x20, 0x7F)}  # of printable ASCII


class IndexPage(msgspec.Struct, frozen=True):
    """Has every match up to the position `end`. None: there is no later one."""

    positions: list[str]
    end: str | None


class _Bounds(NamedTuple):
    after: str
    before: str


def encode_position(order: RunOrder, created_at: float, run_id: str) -> str:
    time = struct.pack(">d", max(0.0, created_at)).hex()  # these bits sort like the number
    return f"{run_id} {time}" if order == "id" else f"{time} {run_id} ".translate(_REVERSAL)


def decode_position(order: RunOrder, position: str) -> tuple[float, str]:
    """Return the creation time and the run ID."""
    if order == "id":
        run_id, time = position.split()
    else:
        time, run_id = position.translate(_REVERSAL).split()
    return struct.unpack(">d", bytes.fromhex(time))[0], run_id


def is_in_range(run_filter: RunFilter, created_at: float, run_id: str) -> bool:
    start, end = run_filter.created_after, run_filter.created_before
    return (
        run_id.startswith(run_filter.prefix)
        and (start is None or start <= created_at)
        and (end is None or created_at < end)
    )


def list_index_keys(run: Run) -> list[str]:
    terms = [run.state, *_list_label_terms(run.labels)]
    if run.is_deleted and run.is_unconfirmed:
        terms.append(DELETING_TERM)
    return [
        f"{prefix}{term}/{position}"
        for order, prefix in _KEY_PREFIXES.items()
        for position in [encode_position(order, run.created_at, run.run_id)]
        for term in terms
    ]


def is_time_key(key: str) -> bool:
    return key.startswith(_KEY_PREFIXES["newest"])


def write_time_keys(table: SortedTable, after: str, limit: int) -> str | None:
    """Derive the entries by time from the next `limit` entries by ID. It blocks on the disk.

    Returns the last key that it has read, which is the next call's `after`, or None at the end.
    """
    keys = table.scan(f"{after or _KEY_PREFIXES['id']}\x01", _KEY_PREFIXES["id"] + _END, limit)
    time_keys = []
    for _, term, position in (key.split("/", 2) for key in keys):
        time_position = encode_position("newest", *decode_position("id", position))
        time_keys.append(f"{_KEY_PREFIXES['newest']}{term}/{time_position}")
    table.write(dict.fromkeys(time_keys, b""))
    return max(keys) if len(keys) == limit else None


def search_index(table: SortedTable, run_filter: RunFilter, after: str, limit: int) -> IndexPage:
    """Return up to `limit` matches after the position `after`. It blocks on the disk."""
    labels = _list_label_terms(run_filter.labels)
    if run_filter.state or labels:  # a tombstone has no label
        alternatives = [[*filter(None, [run_filter.state]), *labels]]
    else:
        alternatives = [[term] for term in (*LIVE_STATES, DELETING_TERM)]
    pages = [_Search(table, run_filter, terms).find_page(after, limit) for terms in alternatives]
    return merge_pages(pages, limit)


def merge_pages(pages: list[IndexPage], limit: int) -> IndexPage:
    """Return the first `limit` distinct positions of the range that all `pages` cover."""
    end = min((page.end for page in pages if page.end is not None), default=None)
    covered = {p for page in pages for p in page.positions if end is None or p <= end}
    positions = heapq.nsmallest(limit, covered)
    return IndexPage(positions, positions[-1] if len(covered) > limit else end)


def _list_label_terms(labels: dict[str, str]) -> list[str]:
    """Return a hash of each label. A collision adds a match, which the caller then filters out."""
    return [xxh3_64_hexdigest(msgspec.msgpack.encode(item)) for item in labels.items()]


class _Search:
    """Finds the positions that all `terms` have, by scanning the rarest and probing the others."""

    def __init__(self, table: SortedTable, run_filter: RunFilter, terms: list[str]) -> None:
        self._table = table
        self._filter = run_filter
        self._order = run_filter.order
        self._terms = terms

    def find_page(self, after: str, limit: int) -> IndexPage:
        if (positions := self._scan_other_order()) is not None:
            later = [position for position in positions if position > after]
            return merge_pages([IndexPage(list(self._select_matches(later, "")), None)], limit)
        bounds = self._get_bounds(self._order)
        bounds = _Bounds(max(after, bounds.after), bounds.before)
        for count in limit, max(limit, MAX_SCANNED_ENTRIES):
            scans = {
                term: self._scan_term(self._order, term, bounds, count) for term in self._terms
            }
            ends = {t: found[-1] if len(found) == count else _END for t, found in scans.items()}
            rarest = max(ends, key=ends.__getitem__)
            matches = list(self._select_matches(scans[rarest], rarest))
            if len(matches) >= limit or ends[rarest] == _END:
                break
        end = None if ends[rarest] == _END else ends[rarest]
        return merge_pages([IndexPage(matches, end)], limit)

    def _scan_other_order(self) -> list[str] | None:
        """Return a superset of the matches, if a range in the other order holds few entries."""
        other: RunOrder = "newest" if self._order == "id" else "id"
        if (bounds := self._get_bounds(other)) == ("", _END):
            return None
        for term in self._terms:
            positions = self._scan_term(other, term, bounds, MAX_SCANNED_ENTRIES)
            if len(positions) < MAX_SCANNED_ENTRIES:
                return [encode_position(self._order, *decode_position(other, p)) for p in positions]
        return None

    def _get_bounds(self, order: RunOrder) -> _Bounds:
        prefix, start, end = (
            self._filter.prefix,
            self._filter.created_after,
            self._filter.created_before,
        )
        if order == "id":
            return _Bounds(prefix, prefix + _END)
        return _Bounds(
            "" if end is None else encode_position(order, end, ""),
            _END if start is None else encode_position(order, start, "") + _END,
        )

    def _scan_term(self, order: RunOrder, term: str, bounds: _Bounds, limit: int) -> list[str]:
        prefix = f"{_KEY_PREFIXES[order]}{term}/"
        keys = self._table.scan(f"{prefix}{bounds.after}\x01", prefix + bounds.before, limit)
        return [key[len(prefix) :] for key in keys]

    def _select_matches(self, positions: list[str], known_term: str) -> Iterator[str]:
        prefixes = [f"{_KEY_PREFIXES[self._order]}{t}/" for t in self._terms if t != known_term]
        for position in positions:
            if is_in_range(self._filter, *decode_position(self._order, position)) and all(
                self._table.scan(prefix + position, f"{prefix}{position}\x01", 1)
                for prefix in prefixes
            ):
                yield position
