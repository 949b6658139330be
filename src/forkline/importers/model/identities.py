"""What a file says about its tests and attempts, as pairs that other files must not contradict.

An identity is a key, such as a test ID, and a value, such as the test's checksum. Imported records
hold hashes of both, so `checks/consistency.py` applies one check to files, runs and exports.
"""

import bisect
import hashlib
import heapq
import json
from collections import Counter
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from functools import cached_property, lru_cache
from itertools import accumulate
from typing import Any, NamedTuple

_MAX_COLUMN_NAME_LENGTH = 32


class IdentityKind(StrEnum):
    """What the keys and values are. Each value of this enumeration is stored in records."""

    SAMPLE = ""  # a key of a sample, and its test ID or content
    ORIGIN = "origin"  # the test ID of a sample, and its `SampleOrigin`
    ATTEMPT = "attempt"  # the ID of an agent's attempt, and that of the result which grades it
    TRIAL = "trial"  # the ID of an attempt, and the trial under which it counts
    SHARD = "shard"  # the task ID of a log, and the merged log that holds its samples, or None
    MERGED_SAMPLE = "merged"  # the same for the ID of an attempt
    SCORES = "scores"  # an Inspect AI log and a scorer, and all of those scores
    # A test ID or a part of the benchmark, and its content, checksum or version. A `frozenset` has
    # the versions that the file treats as equivalent.
    VERSION = "version"
    SETTING = "setting"  # a test ID, and a setting of the agent that may differ between tests
    CONTENT = "content"  # a test's content, and its test ID
    ALIAS = "alias"  # a test ID and another column that names the test, in both directions
    TEST_SET = "set"  # a numbered test ID, and its cell in a column such as `dataset`
    SPELLING = "spelling"  # a normalized test ID, and its spelling


# The digests that one record stores. The kinds of one importer fit into the limit on metadata.
_MAX_DIGEST_COUNTS = dict.fromkeys(IdentityKind, 64) | {
    IdentityKind.VERSION: 600,
    IdentityKind.TRIAL: 256,
    IdentityKind.SPELLING: 16,
    IdentityKind.SHARD: 300,
    IdentityKind.MERGED_SAMPLE: 16,
}
_FIRST_KEY_COUNT = 4
_COLUMN_KINDS = IdentityKind.ALIAS, IdentityKind.TEST_SET
_MAX_SCOPE_SIZE = 28_000  # characters of keys and digests


class IdentityScope(NamedTuple):
    """Keys are compared only within one scope."""

    kind: IdentityKind
    field_name: str = ""  # the column or field that has the values

    @property
    def prefix(self) -> str:
        """The start of each digest's key."""
        names = self.kind.value, self.field_name[:_MAX_COLUMN_NAME_LENGTH]
        return "".join(f"{name}/" for name in names if name)


def parse_scope(digest_key: str) -> IdentityScope | None:
    """Return the scope of a digest, or None if a later release has defined its kind."""
    kind, _, field_name = digest_key.rpartition("/")[0].partition("/")
    return IdentityScope(_KINDS[kind], field_name) if kind in _KINDS else None


_KINDS = {kind.value: kind for kind in IdentityKind}
_ENCODER = json.JSONEncoder(sort_keys=True, default=str)


def hash_content(content: object) -> str:
    """Return the SHA-256 of a JSON value, whatever the order of its keys."""
    return hashlib.sha256(_ENCODER.encode(content).encode()).hexdigest()


@dataclass(frozen=True)
class SampleOrigin:
    """What may tell two Inspect AI samples with equal content apart."""

    sample_id: str
    environment_hash: str  # of the metadata and sandbox files; a solver may change the metadata
    has_own_content: bool  # whether its log has other samples, all with other content


def _hash_key(prefix: str, key: object) -> str:
    return prefix + hash_content(key)[:16]


def _hash_value(value: object) -> str:
    if isinstance(value, frozenset):
        return ".".join(sorted(map(_hash_value, value)))
    if not isinstance(value, SampleOrigin):
        return hash_content(value)[:8]
    hashes = map(_hash_value, (value.sample_id, value.environment_hash))
    return ".".join([*hashes, str(int(value.has_own_content))])


def _hash_pairs(prefix: str, values: Mapping[Any, object]) -> dict[str, str]:
    hash_text = lru_cache(maxsize=1024)(_hash_value)  # Many tests have one cell of a column.
    return {
        _hash_key(prefix, key): hash_text(value) if type(value) is str else _hash_value(value)
        for key, value in values.items()
    }


def _hash_totals(prefix: str, digests: Mapping[str, str]) -> tuple[str, str]:
    keys = sorted(digests)
    return _hash_key(prefix, "".join(keys)), _hash_value("".join(map(digests.__getitem__, keys)))


def are_contradictory(kind: IdentityKind, first: str, second: str) -> bool:
    """Return whether two digests of one key show that it has two meanings."""
    if kind is not IdentityKind.ORIGIN:
        return set(first.split(".")).isdisjoint(second.split("."))
    # A sample that has its own content stays one test if it is renumbered or its metadata changes.
    a, b = first.split("."), second.split(".")
    differences = a[:1] != b[:1], a[1:2] != b[1:2]
    return all(differences) if a[-1] == b[-1] == "1" else any(differences)


@dataclass(eq=False)
class Identities:
    """The identities of one file."""

    values: Mapping[IdentityScope, Mapping[Any, object]]
    test_names: Mapping[str, str] = field(default_factory=dict)  # for messages, by test ID
    test_column_names: Sequence[str] = ()  # of a table, for messages

    @cached_property
    def _digests(self) -> dict[IdentityScope, dict[str, str]]:
        return {scope: _hash_pairs(scope.prefix, item) for scope, item in self.values.items()}

    @cached_property
    def _total_digests(self) -> dict[str, str]:
        """One digest of each scope. Files with the same keys differ in it if any value differs."""
        return dict(
            _hash_totals(scope.prefix, digests)
            for scope, digests in self._digests.items()
            # Two digests with several parts may differ without a contradiction.
            if len(digests) > 1 and "." not in "".join(digests.values())
        )

    @cached_property
    def _lowest_digests(self) -> list[list[tuple[str, str]]]:
        # A table can have any number of columns, each of which is a scope.
        column_counts = Counter(kind for kind, _ in self._digests if kind in _COLUMN_KINDS)
        samples = []
        for scope, digests in self._digests.items():
            count = _MAX_DIGEST_COUNTS[scope.kind] // column_counts.get(scope.kind, 1)
            first_keys = heapq.nsmallest(
                _FIRST_KEY_COUNT, self.values[scope], key=lambda key: (len(text := str(key)), text)
            )
            keys = [
                *(_hash_key(scope.prefix, x) for x in first_keys),
                *heapq.nsmallest(count, digests),
            ]
            pairs = [(key, digests[key]) for key in dict.fromkeys(keys)][:count]
            sizes = list(accumulate(len(key) + len(digest) for key, digest in pairs))
            samples.append(pairs[: bisect.bisect(sizes, _MAX_SCOPE_SIZE)])
        return samples

    def iterate_digests(self) -> Iterator[tuple[str, str]]:
        """Yield the digests of all identities."""
        for digests in (*self._digests.values(), self._total_digests):
            yield from digests.items()

    def select_digests(self, max_count: int | None = None) -> dict[str, str]:
        """Return the digests that a record stores, with at most `max_count` keys of each scope.

        The keys with the lowest hashes are a sample that overlapping files have in common. A
        small file has few of a large one's, but numbered tests start alike, so the sample also has
        the shortest keys.
        """
        pairs = [pair for digests in self._lowest_digests for pair in digests[:max_count]]
        return dict(sorted([*pairs, *self._total_digests.items()]))

    def find_identity(self, digest_key: str) -> tuple[Hashable, object] | None:
        """Return the key and value that have `digest_key`."""
        for scope, values in self.values.items():
            for key, value in values.items() if digest_key in self._digests[scope] else ():
                if digest_key == _hash_key(scope.prefix, key):
                    return key, value
        return None
