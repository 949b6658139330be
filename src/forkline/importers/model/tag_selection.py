"""Which fields of the tests become tags. Files that are read together keep the same ones."""

import json
from collections import defaultdict
from collections.abc import Sequence

from msgspec import structs

from forkline.importers.model.field_sketches import build_sketch, hash_submission, select_sketches
from forkline.importers.model.imported_log import (
    MAX_AUTOMATIC_TAG_COUNT,
    MAX_AUTOMATIC_TAG_LENGTH,
    ImportedLog,
    TagFields,
    format_tag_value,
    shorten_name,
)
from forkline.records import record_limits

# Of the 64 KiB of a record's metadata. A log also needs room for the digests of its samples.
_MAX_LOG_SKETCH_BYTES, _MAX_TABLE_SKETCH_BYTES = 15_000, 30_000


def _format_fields(source: TagFields) -> dict[str, dict[str, str]]:
    """Return the text of each field, by name and test ID."""
    texts_by_name: dict[str, dict[str, str]] = defaultdict(dict, source.texts_by_name)
    for test_id, fields in source.fields_by_test.items():
        for name, value in fields.items():
            is_compound = name in source.required_names and isinstance(value, list | tuple | dict)
            if (text := json.dumps(value) if is_compound else format_tag_value(value)) is not None:
                texts_by_name[name][test_id] = text
    return texts_by_name


def _count_values(name: str, texts_by_source: dict[TagFields, dict[str, str]]) -> int | None:
    """Return the number of a field's values, or None unless they are short."""
    values = {text for texts in texts_by_source.values() for text in texts.values()}
    is_short = all(
        len(text) <= MAX_AUTOMATIC_TAG_LENGTH and text.strip() and text.isprintable()
        for text in (name, *values)
    )
    return len(values) if is_short else None


def _rank_field(
    value_count: int, texts_by_source: dict[TagFields, dict[str, str]], is_part_of_run: bool
) -> int | None:
    """Return 0 for a field whose values repeat, 1 for one that may yet, and None for no tag."""
    test_count = len(set[str]().union(*texts_by_source.values()))
    if value_count <= max(test_count // 2, *(item.min_value_limit for item in texts_by_source)):
        return 0
    # The method ignores a tag while no two tests have one value.
    is_kept = is_part_of_run and all(item.keeps_unique_fields for item in texts_by_source)
    return 1 if is_kept and value_count == test_count else None


def assign_tags(logs: Sequence[ImportedLog], is_part_of_run: bool = False) -> None:
    """Set the tags of `logs`: the required fields, and those with the fewest values.

    With `is_part_of_run`, each file also describes the fields that other parts may repeat.
    """
    sources = dict.fromkeys(log.tag_fields for log in logs)
    columns: dict[str, dict[TagFields, dict[str, str]]] = defaultdict(dict)
    kept_names: dict[TagFields, set[str]] = {}
    free_counts, all_names = {}, {}
    for source in sources:
        texts_by_name = _format_fields(source)
        for name, texts in texts_by_name.items():
            columns[name][source] = texts
        all_names[source] = {*texts_by_name, *source.other_names}
        kept_names[source] = {name for name in texts_by_name if name in source.required_names}
        remaining_count = record_limits.MAX_TAG_NAMES_PER_RECORD - len(kept_names[source])
        free_counts[source] = min(MAX_AUTOMATIC_TAG_COUNT, remaining_count)
    counts = {name: count for name, item in columns.items() if (count := _count_values(name, item))}
    ranks = {name: _rank_field(counts[name], columns[name], is_part_of_run) for name in counts}
    for *_, name in sorted((x, counts[name], name) for name, x in ranks.items() if x is not None):
        lacking_sources = [source for source in columns[name] if name not in kept_names[source]]
        if all(free_counts[source] > 0 for source in lacking_sources):
            for source in lacking_sources:
                kept_names[source].add(name)
                free_counts[source] -= 1
    tags = {
        source: {name: _shorten_texts(columns[name][source]) for name in sorted(names)}
        for source, names in kept_names.items()
    }
    names = sorted(counts, key=lambda name: (ranks[name] is not None, -counts[name], name))
    first_logs = {x.tag_fields: x for x in reversed(logs) if is_part_of_run}
    for source, log in first_logs.items():
        sketches = (
            build_sketch(name, columns[name][source], name in kept_names[source])
            for name in names
            if source in columns[name]
            # A field that repeats here is omitted only for the limit on tags, as among all files.
            if ranks[name] != 0 or (name in kept_names[source] and counts[name] > 1)
        )
        # A single test's measurement, such as its step count, would refuse every large run.
        sketches = (x for x in sketches if counts[x.name] > 1 or not x.is_numeric)
        limit = _MAX_TABLE_SKETCH_BYTES if log.kind == "table" else _MAX_LOG_SKETCH_BYTES
        log.field_sketches = select_sketches(sketches, limit)
    digest = hash_submission(x for log in first_logs.values() for x in log.field_sketches)
    for log in first_logs.values():
        log.field_sketches = [
            structs.replace(x, submission_hash=digest) for x in log.field_sketches
        ]
    for log in logs:
        source = log.tag_fields
        log.tags, log.omitted_tags = tags[source], all_names[source] - kept_names[source]
        log.partial_tags = kept_names[source].intersection(log.partial_tags)


def _shorten_texts(texts: dict[str, str]) -> dict[str, str]:
    is_short = max(map(len, texts.values())) <= record_limits.MAX_ID_LENGTH
    return texts if is_short else {test_id: shorten_name(text) for test_id, text in texts.items()}
