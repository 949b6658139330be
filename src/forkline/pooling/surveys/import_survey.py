"""Gives the imported records of an index to the importers' checks. Test IDs are hashes there."""

import functools
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from forkline.errors import InvalidRecordError
from forkline.importers.checks.score_definition import ImportedRecords, ImportSummary
from forkline.pooling.index.copy_table import DIGESTS, FIELDS, KEY_HASHES, MASKS, SCORES, CopySet
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.records.canonical import label_scores
from forkline.records.formats.decimal_columns import expand_columns
from forkline.records.gate_metadata import IMPORT_FIELD, LEGACY_IMPORT_FIELD, may_be_imported
from forkline.records.record_layout import TEST_CASE_MASK

_DIGESTS_DECODER = msgspec.json.Decoder(dict[str, str])


def summarize_imports(columns: RecordColumns, note_indexes: Array) -> ImportSummary | None:
    """Return the summary of the records of `columns`, or None if none was imported.

    Most checks need only test IDs, and take the records of an execution as one. A live evaluation
    has a record for each sample, but only an execution for each epoch.

    Raises:
        InvalidRecordError: A description is invalid.
    """
    copies, positions = columns.copies, np.flatnonzero(note_indexes >= 0)
    texts = copies.notes[note_indexes[positions], FIELDS]
    fields = {
        index: msgspec.json.decode(text)
        for index in np.unique(texts).tolist()
        if may_be_imported(text := copies.get_text(index))
    }
    if not fields:
        return None
    positions = positions[np.isin(texts, list(fields))]
    notes, nodes = copies.notes[note_indexes[positions]], columns.node_indexes[positions]
    trials, retries = columns.trial_indexes[positions], columns.retries[positions]

    def collect_groups(
        groups: Any, read_scores: Callable[[CopySet, Array], Any]
    ) -> ImportedRecords:
        imports, firsts = ImportedRecords(""), np.array([group[0] for group in groups])
        read_digests = functools.cache(functools.partial(_read_digests, copies))
        get_trial = functools.cache(columns.trial_names.__getitem__)
        scalars = (item[firsts].tolist() for item in (notes[:, FIELDS], trials, retries))
        rows = zip(groups, columns.node_names[nodes[firsts]], *scalars, strict=True)
        for group, worker_id, text, trial, retry in rows:
            scores, name = (
                read_scores(copies, notes[group]),
                get_trial(trial) if trial >= 0 else None,
            )
            digests = read_digests(frozenset(notes[group, DIGESTS].tolist()))
            imports.add_record(worker_id, scores, fields[text], name, retry, digests)
        return imports

    # Only the scores show which metric release 0.3.0 has selected.
    needs_scores = any(IMPORT_FIELD not in x and LEGACY_IMPORT_FIELD in x for x in fields.values())
    if not needs_scores:
        order = np.lexsort(keys := np.stack([notes[:, FIELDS], nodes, trials, retries]))
        groups = np.split(order, 1 + np.flatnonzero(np.diff(keys[:, order]).any(axis=0)))
        imports = collect_groups(sorted(groups, key=lambda group: group[0]), _list_test_ids)
    if needs_scores or imports.needs_scores:
        imports = collect_groups(np.arange(len(notes))[:, None], _decode_scores)
    return imports.build_summary() if imports else None


def _format_hashes(hashes: bytes) -> list[str]:
    return hashes.hex(" ", 8).split()


def _list_test_ids(copies: CopySet, notes: Array) -> list[str]:
    hashes = copies.join_texts(notes[:, KEY_HASHES]).view(np.uint64)
    return _format_hashes(hashes[copies.join_texts(notes[:, MASKS]) & TEST_CASE_MASK > 0].tobytes())


def _decode_scores(copies: CopySet, notes: Array) -> dict[str, Any]:
    hashes, masks, scores = map(copies.get_text, notes[0, KEY_HASHES : SCORES + 1].tolist())
    return label_scores(expand_columns(scores, len(masks)), masks, _format_hashes(hashes))


def _read_digests(copies: CopySet, texts: frozenset[int]) -> list[tuple[str, str]]:
    try:
        objects = _DIGESTS_DECODER.decode_lines(copies.join_texts(np.array(list(texts))).data)
    except msgspec.DecodeError as error:
        message = f"metadata[{IMPORT_FIELD!r}] has invalid sample_digests: {error}"
        raise InvalidRecordError(message) from None
    return [pair for digests in objects for pair in digests.items()]
