"""The entries of a roster, and their placeholders.

A roster lists what a run should report. An entry is a worker ID, or an object that also names the
tests of a worker or of a trial. The *placeholder* of an entry with tests is a stored record with a
null for each of those tests and repeats. The nulls are in one column, which stands for every
metric. Its retry is PLACEHOLDER_RETRY, which validation refuses in a submitted record.
"""

from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple, TypeAlias

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.records import canonical, record_limits, validation
from forkline.records.ingest import encode_mapping
from forkline.records.record_layout import PLACEHOLDER_RETRY

RosterEntryLike: TypeAlias = str | Mapping[str, Any]


class RosterEntry(NamedTuple):
    """A validated entry. It has a worker ID, or a trial and tests."""

    worker_id: str | None = None
    trial: str | None = None
    tests: tuple[str, ...] = ()
    repeats: int = 1
    lineage: tuple[str, ...] = ()
    tags: Mapping[str, Mapping[str, str]] | None = None


def _validate_entry(fields: Mapping[str, Any]) -> RosterEntry:
    for name in fields:
        if name not in RosterEntry._fields:
            raise validation.build_unknown_field_error(name, RosterEntry._fields)
    given = {name: value for name, value in fields.items() if value is not None}
    worker_id, trial = (
        validation.validate_name(name, given[name]) if name in given else None
        for name in ("worker_id", "trial")
    )
    if worker_id is None and trial is None:
        raise InvalidRecordError("worker_id or trial is required", field="worker_id")
    tests = given.get("tests", ())
    if "tests" in given and not (validation.is_list_like(tests) and len(tests)):
        raise validation.build_field_error("tests", "a non-empty list of test case IDs", tests)
    return RosterEntry(
        worker_id,
        trial,
        tuple(validation.validate_names("tests", tests)),
        validation.validate_integer(
            "repeats", given.get("repeats", 1), 1, record_limits.MAX_REPEATS
        ),
        tuple(validation.validate_path(given.get("lineage", ()), worker_id or trial)[:-1]),
        given.get("tags"),
    )


def _encode_placeholder(entry: RosterEntry) -> bytes:
    fields = {
        "worker_id": entry.worker_id or entry.trial,
        "lineage": list(entry.lineage),
        "scores": dict.fromkeys(entry.tests, [None] * entry.repeats if entry.repeats > 1 else None),
        "tags": entry.tags,
    }
    sections = canonical.split_sections(encode_mapping(fields))
    declaration = canonical.encode_declaration(entry.trial, PLACEHOLDER_RETRY)
    return canonical.join_sections(*sections._replace(declaration=declaration))


def encode_placeholders(roster: Iterable[RosterEntryLike]) -> list[bytes]:
    """Return the placeholder of each entry of `roster` that has tests.

    Raises:
        InvalidRequestError: An entry is invalid.
    """
    placeholders = []
    for index, fields in enumerate(roster):
        try:
            if not isinstance(fields, str) and (entry := _validate_entry(fields)).tests:
                placeholders.append(_encode_placeholder(entry))
        except InvalidRecordError as error:
            raise InvalidRequestError(f"roster[{index}]: {error}", field="roster") from None
    return placeholders
