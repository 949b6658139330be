"""Samples of a field's values, which show whether it repeats across submissions.

A submission keeps a field as a tag only if its values repeat within that submission. Each shard
may have one question of a passage, and the shards together several.
"""

import hashlib
import heapq
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

import msgspec

from forkline.results import MIN_EFFECTIVE_VALUE_COUNT

_SAMPLED_VALUE_COUNT = 32
_MAX_TESTS_PER_VALUE = 4
# A field is a tag from a mean of 2 tests for each value. The sample has a standard error of 0.2.
_MIN_MEAN_TEST_COUNT = 1.6
_MAX_HASH = "ffffffff"
_NUMBER = re.compile(r"-?\d+(\.\d+)?(e[-+]?\d+)?")


class FieldSketch(msgspec.Struct, frozen=True, array_like=True):
    """The values of one file's field that have the lowest hashes."""

    name: str
    is_tag: bool
    values: tuple[tuple[str, tuple[str, ...]], ...]  # each hash, and the lowest ones of its tests
    is_numeric: bool = False  # so it may be a measurement, whose values are equal by chance
    submission_hash: str = ""  # equal for the files whose tags were selected together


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
    return FieldSketch(name, is_tag, tuple(values), all(map(_NUMBER.fullmatch, texts)))


def hash_submission(sketches: Iterable[FieldSketch]) -> str:
    """Return the `submission_hash` of the files that have these `sketches`."""
    return _hash_text(repr(sorted((sketch.name, sketch.values) for sketch in sketches)))


def _is_lost_tag(sketches: Collection[FieldSketch]) -> bool:
    """Return whether the files together would have this field as a tag, which some test lacks."""
    # Up to the lowest last hash of the full sketches, each sketch has all values of its file.
    limits = [x.values[-1][0] for x in sketches if len(x.values) >= _SAMPLED_VALUE_COUNT]
    limit = min(limits, default=_MAX_HASH)
    # The tests of each value, by submission. One submission has already decided on its own tests.
    groups: dict[str, dict[str | int, set[str]]] = defaultdict(lambda: defaultdict(set))
    tagged_tests = set[str]()
    for index, sketch in enumerate(sketches):
        for value, tests in sketch.values:
            tagged_tests.update(tests if sketch.is_tag else ())
            if value <= limit:
                groups[value][sketch.submission_hash or index].update(tests)
    unions = [sorted(set().union(*x.values()))[:_MAX_TESTS_PER_VALUE] for x in groups.values()]
    own_counts = [max(map(len, item.values())) for item in groups.values()]
    return (
        len(unions) >= MIN_EFFECTIVE_VALUE_COUNT  # A tag with fewer values changes no interval.
        and sum(map(len, unions)) >= _MIN_MEAN_TEST_COUNT * len(unions)
        and any(len(tests) > count for tests, count in zip(unions, own_counts, strict=True))
        and not all(map(tagged_tests.issuperset, unions))
    )


def list_lost_tags(sketches: Collection[FieldSketch]) -> list[str]:
    """Return the fields that group the tests of several submissions, and that some omit."""
    names = sorted({sketch.name for sketch in sketches if not sketch.is_tag})
    return [name for name in names if _is_lost_tag([x for x in sketches if x.name == name])]
