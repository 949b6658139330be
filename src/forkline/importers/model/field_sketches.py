"""Samples of a field's values, which show whether it repeats across submissions.

A submission keeps a field as a tag only if its values repeat within that submission. Each shard
may have one question of a passage, and the shards together several.
"""

import hashlib
import heapq
from collections import defaultdict
from collections.abc import Collection, Mapping

import msgspec

_SAMPLED_VALUE_COUNT = 32
_MAX_TESTS_PER_VALUE = 4
# A field is a tag from a mean of 2 tests for each value. The sample has a standard error of 0.2.
_MIN_MEAN_TEST_COUNT = 1.6


class FieldSketch(msgspec.Struct, frozen=True, array_like=True):
    """The values of one file's field that have the lowest hashes."""

    name: str
    is_tag: bool
    values: tuple[tuple[str, tuple[str, ...]], ...]  # each hash, and the lowest ones of its tests


def _hash_text(text: str) -> str:
    return hashlib.blake2b(text.encode(errors="replace"), digest_size=4).hexdigest()


def build_sketch(name: str, texts_by_test: Mapping[str, str], is_tag: bool) -> FieldSketch:
    """Return the sketch of the field `name`."""
    texts = heapq.nsmallest(_SAMPLED_VALUE_COUNT, set(texts_by_test.values()), key=_hash_text)
    tests: dict[str, list[str]] = {text: [] for text in texts}
    for test_id, text in texts_by_test.items():
        if text in tests:
            tests[text].append(_hash_text(test_id))
    values = ((_hash_text(x), tuple(sorted(tests[x])[:_MAX_TESTS_PER_VALUE])) for x in texts)
    return FieldSketch(name, is_tag, tuple(values))


def _is_lost_tag(sketches: Collection[FieldSketch]) -> bool:
    """Return whether the files together would have this field as a tag, which some test lacks."""
    # Up to the lowest last hash of the full sketches, each sketch has all values of its file.
    limits = [x.values[-1][0] for x in sketches if len(x.values) >= _SAMPLED_VALUE_COUNT]
    groups: dict[str, list[tuple[str, ...]]] = defaultdict(list)
    tagged_tests = set[str]()
    for sketch in sketches:
        for value, tests in sketch.values:
            tagged_tests.update(tests if sketch.is_tag else ())
            if not limits or value <= min(limits):
                groups[value].append(tests)
    unions = [sorted(set().union(*item))[:_MAX_TESTS_PER_VALUE] for item in groups.values()]
    return (
        sum(map(len, unions)) >= _MIN_MEAN_TEST_COUNT * len(unions)
        and any(len(x) > max(map(len, y)) for x, y in zip(unions, groups.values(), strict=True))
        and not all(map(tagged_tests.issuperset, unions))
    )


def list_lost_tags(sketches: Collection[FieldSketch]) -> list[str]:
    """Return the fields that group the tests of several submissions, and that some omit."""
    names = sorted({sketch.name for sketch in sketches if not sketch.is_tag})
    return [name for name in names if _is_lost_tag([x for x in sketches if x.name == name])]
