"""Samples of a field's values, which show whether it repeats across submissions.

A submission keeps a field as a tag only if its values repeat within that submission. Each shard
may have one question of a passage, and the shards together several.
"""

import hashlib
import heapq
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from itertools import accumulate

import msgspec

from forkline.results import MIN_EFFECTIVE_VALUE_COUNT

_SAMPLED_VALUE_COUNT = 32
_MAX_TESTS_PER_VALUE = 4
# A field is a tag from a mean of 2 tests for each value. The sample has a standard error of 0.2.
_MIN_MEAN_TEST_COUNT = 1.6
_MAX_HASH = "ffffffff"
# A few attempts with another value, such as "unknown" after a crash, leave the clusters intact.
_MIN_VARYING_TEST_SHARE = 0.5
_INTEGER = re.compile(r"-?\d+(\.0)?")
_NAME_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_ID_WORDS = frozenset(("id", "idx", "index", "key", "no", "number"))
_MEASUREMENT_WORD = re.compile(
    r"(token|step|turn|call|message|action|iteration|attempt|error|line|word|char|character|byte"
    r"|second|sec|minute|cent|count|score|reward|point|answer|prediction|target|label|output"
    r"|response|result)s?|n|num|total|len|length|size|cost|usd|time|timestamp|duration|elapsed"
    r"|latency|runtime|ms|memory|mb|mib|usage|retries|tests|passed|failed|pred|gold|expected"
    r"|exit|status|pid|port|s|us|ns|at|ts|date|wall|cpu|rss|kb|kib|gb|gib|hours?|start|started|end"
    r"|ended|created|finished|completed|tok|toks|reasoning|rounds?|requests?|edits?|millis"
)
# What an attempt has consumed. Other measurements, such as a passage's length, may identify groups.
_USAGE_SUFFIX = re.compile(
    r"\b((token|tok|step|turn|call|second|sec)(s| count| usage)|cost|usd|time|duration|elapsed"
    r"|latency|runtime|ms)( (in|out|input|output|used|taken|total|s|sec|cents))?$"
)
_GROUP_WORD = re.compile(
    r"cluster|group|family|passage|context|paragraph|article|story|doc|document|template|repo"
    r"|repository|project|subject|topic|category|source|scenario|env|environment"
)
_NUMBER = re.compile(r"-?\d+(\.\d+)?(e[-+]?\d+)?")


class FieldSketch(msgspec.Struct, frozen=True, array_like=True):
    """The values of one file's field that have the lowest hashes."""

    name: str
    is_tag: bool
    values: tuple[tuple[str, tuple[str, ...]], ...]  # each hash, and the lowest ones of its tests
    # A measurement, whose values are equal by chance. Integers are IDs unless the name says so.
    is_numeric: bool = False
    submission_hash: str = ""  # equal for the files whose tags were selected together


def _hash_text(text: str) -> str:
    return hashlib.blake2b(text.encode(errors="replace"), digest_size=4).hexdigest()


def _list_words(name: str) -> list[str]:
    return [word.lower() for word in _NAME_WORD.findall(name)]


def _is_measurement(name: str, texts: Collection[str]) -> bool:
    """Return whether the field `name` has numbers that do not identify groups of tests."""
    words = _list_words(name)
    if not all(map(_NUMBER.fullmatch, texts)) or _ID_WORDS.intersection(words[-1:]):
        return False
    return any(map(_MEASUREMENT_WORD.fullmatch, words)) or not all(map(_INTEGER.fullmatch, texts))


def _is_resource_usage(sketch: FieldSketch) -> bool:
    words = _list_words(sketch.name)
    is_group = any(map(_GROUP_WORD.fullmatch, words))
    return sketch.is_numeric and not is_group and bool(_USAGE_SUFFIX.search(" ".join(words)))


def select_sketches(sketches: Iterable[FieldSketch], max_size_bytes: int) -> list[FieldSketch]:
    """Return the `sketches` that fit into `max_size_bytes`, with the likeliest clusters first."""

    def rank_sketch(sketch: FieldSketch) -> tuple[bool, bool]:
        words = _list_words(sketch.name)
        is_group = any(map(_GROUP_WORD.fullmatch, words))
        return not is_group, sketch.is_numeric or any(map(_MEASUREMENT_WORD.fullmatch, words))

    ranked = sorted(sketches, key=rank_sketch)
    sizes = accumulate(len(msgspec.json.encode(sketch)) for sketch in ranked)
    return [x for x, size in zip(ranked, sizes, strict=True) if size <= max_size_bytes]


def build_sketch(name: str, texts_by_test: Mapping[str, str], is_tag: bool) -> FieldSketch:
    """Return the sketch of the field `name`."""
    texts = heapq.nsmallest(_SAMPLED_VALUE_COUNT, set(texts_by_test.values()), key=_hash_text)
    tests: dict[str, list[str]] = {text: [] for text in texts}
    for test_id, text in texts_by_test.items():
        if text in tests:
            tests[text].append(_hash_text(test_id))
    values = ((_hash_text(x), tuple(sorted(tests[x])[:_MAX_TESTS_PER_VALUE])) for x in texts)
    return FieldSketch(name, is_tag, tuple(values), _is_measurement(name, texts))


def hash_submission(sketches: Iterable[FieldSketch]) -> str:
    """Return the `submission_hash` of the files that have these `sketches`."""
    return _hash_text(repr(sorted((sketch.name, sketch.values) for sketch in sketches)))


def _varies_within_tests(sketches: Collection[FieldSketch]) -> bool:
    """Return whether the attempts at most tests differ in this field, so it groups no tests."""
    values_by_test: dict[str, set[str]] = defaultdict(set)
    for sketch in sketches:
        if not sketch.is_tag and len(sketch.values) == 1:
            [(value, tests)] = sketch.values
            values_by_test[tests[0]].add(value)
    varying_count = sum(len(values) > 1 for values in values_by_test.values())
    return varying_count > _MIN_VARYING_TEST_SHARE * len(values_by_test)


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
        and not _varies_within_tests(sketches)
    )


def list_lost_tags(sketches: Collection[FieldSketch]) -> list[str]:
    """Return the fields that group the tests of several submissions, and that some omit."""
    names = sorted({x.name for x in sketches if not (x.is_tag or _is_resource_usage(x))})
    return [name for name in names if _is_lost_tag([x for x in sketches if x.name == name])]
