"""The IDs by which each record or row of an export states how large that export is.

An ID is a format version, a count and a digest of the content, such as `v1-20-3f2a9c0d11e4b7a8`.
Its last field has a fixed length, so a truncated ID is invalid. A record that is exported again
keeps its earlier IDs, separated by spaces, so that the export of a partial copy is not whole.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable

from forkline.records.record_limits import ID_EXPORT_FIELD

_DIGEST_LENGTH = 16
_ID_PATTERN = re.compile(rf"v1-([0-9]{{1,18}})-[0-9a-f]{{{_DIGEST_LENGTH}}}")


def format_export_id(count: int, hex_digest: str) -> str:
    """Return the ID of an export of `count` records or rows."""
    return f"v1-{count}-{hex_digest[:_DIGEST_LENGTH]}"


def join_export_ids(stored_mark: str, export_id: str) -> str:
    """Return the mark of a record that had `stored_mark`, in the export `export_id`."""
    return " ".join(dict.fromkeys([*stored_mark.split(), export_id]))


class ExportCounter:
    """Counts the distinct records or rows that are present of each export."""

    def __init__(self, unit: str = "records", field: str = ID_EXPORT_FIELD) -> None:
        self._unit, self._field = unit, field
        self._keys: defaultdict[str, set[Hashable]] = defaultdict(set)  # by export ID
        self._counts: Counter[str] = Counter()

    def add_item(self, mark: str, key: Hashable) -> None:
        """Count an item whose `ID_EXPORT_FIELD` is `mark`. Its copies have the same `key`."""
        for export_id in mark.split():
            self._keys[export_id].add(key)

    def add_items(self, mark: str, keys: Collection[Hashable]) -> None:
        """Call `add_item` for each of `keys`."""
        for export_id in mark.split():
            self._keys[export_id].update(keys)

    def add_count(self, export_id: str, count: int) -> None:
        """Count distinct items of one export, of which no other call adds a copy."""
        self._keys[export_id].update(())
        self._counts[export_id] += count

    def accept_export(self, export_id: str) -> None:
        """Count an export as whole, whatever the marks of its items."""
        self._keys.pop(export_id, None)

    def describe_partial_exports(self) -> list[str]:
        """Return a sentence, which names the mark's field, for each export that is not whole."""
        sentences = []
        for export_id, keys in sorted(self._keys.items()):
            if not (match := _ID_PATTERN.fullmatch(export_id)):
                sentences.append(f"{self._field} is cut or invalid: {export_id[:100]!r}")
            elif (present_count := len(keys) + self._counts[export_id]) < (count := int(match[1])):
                sentences.append(
                    f"only {present_count:,} of the {count:,} {self._unit} of an export are "
                    f"present ({self._field} {export_id})"
                )
        return sentences
