"""Which fields of the tests become tags. Files that are read together keep the same ones."""

import json
from collections import defaultdict
from collections.abc import Sequence

from forkline.importers.imported_log import (
    MAX_AUTOMATIC_TAG_COUNT,
    MAX_AUTOMATIC_TAG_LENGTH,
    ImportedLog,
    TagFields,
    format_tag_value,
    list_present_scores,
    shorten_name,
)
from forkline.records import record_limits


def _format_fields(source: TagFields) -> dict[str, dict[str, str]]:
    """Return the text of each field, by name and test ID."""
    texts_by_name: dict[str, dict[str, str]] = defaultdict(dict)
    for test_id, fields in source.fields_by_test.items():
        for name, value in fields.items():
            is_compound = name in source.required_names and isinstance(value, list | tuple | dict)
            if (text := json.dumps(value) if is_compound else format_tag_value(value)) is not None:
                texts_by_name[name][test_id] = text
    return texts_by_name


def _count_categories(name: str, texts_by_source: dict[TagFields, dict[str, str]]) -> int | None:
    """Return the number of a field's values, or None unless they are short and repeat."""
    values = {text for texts in texts_by_source.values() for text in texts.values()}
    test_count = len(set[str]().union(*texts_by_source.values()))
    limit = max(test_count // 2, *(source.min_value_limit for source in texts_by_source))
    is_short = all(
        len(text) <= MAX_AUTOMATIC_TAG_LENGTH and text.strip() and text.isprintable()
        for text in (name, *values)
    )
    return len(values) if is_short and len(values) <= limit else None


def assign_tags(logs: Sequence[ImportedLog]) -> None:
    """Set the tags of `logs`: the required fields, and those with the fewest values."""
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
    counts = {name: _count_categories(name, column) for name, column in columns.items()}
    for _, name in sorted((count, name) for name, count in counts.items() if count):
        lacking_sources = [source for source in columns[name] if name not in kept_names[source]]
        if all(free_counts[source] > 0 for source in lacking_sources):
            for source in lacking_sources:
                kept_names[source].add(name)
                free_counts[source] -= 1
    tags: dict[TagFields, dict[str, dict[str, str]]] = {source: {} for source in sources}
    for source, names in kept_names.items():
        for name in sorted(names):
            for test_id, text in columns[name][source].items():
                tags[source].setdefault(test_id, {})[name] = shorten_name(text)
    for log in logs:
        source = log.tag_fields
        log.tags, log.omitted_tags = tags[source], all_names[source] - kept_names[source]
    _find_partial_tags(logs)


def _find_partial_tags(logs: Sequence[ImportedLog]) -> None:
    """Set `partial_tags`. A table's row of a test that errored often has no other cells."""
    tables = [log for log in logs if log.kind == "table" and log.execution is None]
    unscored_tests = {test_id for log in tables for test_id in log.selected_scores}
    for log in tables:
        scores = log.selected_scores.items()
        unscored_tests -= {test_id for test_id, repeats in scores if list_present_scores(repeats)}
    all_names, names_by_test = set[str](), {test_id: set[str]() for test_id in unscored_tests}
    for tags_by_test in {log.tag_fields: log.tags for log in tables if unscored_tests}.values():
        for test_id, tags in tags_by_test.items():
            all_names.update(tags)
            names_by_test.get(test_id, set()).update(tags)
    for log in tables:
        test_ids = filter(unscored_tests.__contains__, log.selected_scores)
        log.partial_tags = {name for key in test_ids for name in all_names - names_by_test[key]}
