"""Recognizes the logs and results of each tool by the keys of a file's first JSON value."""

import re
from collections.abc import Iterator
from itertools import islice

from forkline.importers.agents.harnesses import find_job_reader

_TOKEN = re.compile(rb'"((?:[^"\\]++|\\.)*+)"?\s*(:?)|([\[{])|([\]}])')
# A table of documents may have `doc_id` and `doc` too, but none of these.
_LM_EVAL_SAMPLE_KEYS = frozenset((b"arguments", b"resps", b"filtered_resps", b"doc_hash"))
_LM_EVAL_RESULTS_KEYS = frozenset((b"group_subtasks", b"configs", b"versions", b"n-shot"))
# In some tool's files, a value of any size under such a key precedes the keys of its format.
_KEYS_OF_LONG_VALUES = frozenset(
    (b"info", b"tasks", b"simulations", b"results", b"stats", b"completed_ids", b"doc")
)


def _scan_keys(head: bytes) -> tuple[set[bytes], bool]:
    """Return the keys of the first object in `head`, and whether that object is complete."""
    keys, depth, parent = set[bytes](), 0, b""
    tokens = _TOKEN.finditer(head.lstrip().removeprefix(b"["))
    for text, colon, opening, closing in map(re.Match.groups, tokens):
        if (depth := depth + bool(opening) - bool(closing)) <= 0:
            return keys, True
        if colon and depth <= 3:
            keys.add(b"." * (depth - 1) + text)
            parent = text if depth == 1 else parent
            keys.update([parent + b"/" + text] if depth == 2 else ())
    return keys, False


def is_inspect_log(keys: set[bytes]) -> bool:
    """Return whether `keys` are those of an Inspect AI log."""
    return b"eval/created" in keys and not keys.isdisjoint((b"eval/task", b"eval/dataset"))


def is_samples_file(keys: set[bytes], has_table_options: bool = False) -> bool:
    """Return whether `keys` are those of a sample of lm-evaluation-harness.

    A sample whose prompts and responses were removed still has an object as its `doc`. A table may
    have that too, and `has_table_options` then says that it is one.
    """
    is_object = not has_table_options and any(key.startswith(b"doc/") for key in keys)
    has_harness_key = not keys.isdisjoint(_LM_EVAL_SAMPLE_KEYS)
    return {b"doc_id", b"doc"} <= keys and (has_harness_key or is_object)


def is_results_file(keys: set[bytes]) -> bool:
    """Return whether `keys` are those of a results file of lm-evaluation-harness."""
    return b"results" in keys and not keys.isdisjoint(_LM_EVAL_RESULTS_KEYS)


def read_json_head(chunks: Iterator[bytes]) -> tuple[bytes, set[bytes]]:
    """Return as many `chunks` as tell the format, at least one, and the keys in them.

    The keys are those of the first object, which may be an element of an array. A key has one dot
    for each further object or array that holds it. One with a single dot is also there as
    `PARENT/KEY`.
    """
    head, chunk_count = next(chunks, b""), 1
    while True:
        keys, is_complete = _scan_keys(head)
        checks = is_inspect_log, is_samples_file, is_results_file, find_job_reader
        if is_complete or keys.isdisjoint(_KEYS_OF_LONG_VALUES) or any(x(keys) for x in checks):
            return head, keys
        if not (tail := b"".join(islice(chunks, chunk_count))):
            return head, keys
        head, chunk_count = head + tail, 2 * chunk_count
