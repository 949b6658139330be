"""The check that files and imported records agree on what each test and attempt is.

A file has all of its identities, and a record has the digests that `Identities` selects.
"""

from collections.abc import Hashable, Iterator, Sequence
from typing import assert_never

from forkline.errors import ConflictError
from forkline.importers.checks.score_definition import DefinedScores
from forkline.importers.model.identities import (
    Identities,
    IdentityKind,
    IdentityScope,
    SampleOrigin,
    are_contradictory,
    parse_scope,
)
from forkline.importers.model.import_options import ImportOptions, format_names, format_options

_KINDS_WITHOUT_EXAMPLES = IdentityKind.SHARD, IdentityKind.MERGED_SAMPLE, IdentityKind.SCORES


def _is_checked(kind: IdentityKind, options: ImportOptions, is_pooled: bool) -> bool:
    match kind:
        case IdentityKind.SAMPLE | IdentityKind.ORIGIN:
            return options.test_id is None or options.is_run_test_id
        case IdentityKind.ATTEMPT:
            return is_pooled or not options.allow_mixed_scoring
        case IdentityKind.VERSION:
            return not options.allow_mixed_scoring
        case IdentityKind.CONTENT:
            return is_pooled and options.test_id != "name"
        case IdentityKind.SETTING:
            return is_pooled and not options.allow_mixed_models
        case IdentityKind.SPELLING | IdentityKind.TRIAL | IdentityKind.SCORES:
            return is_pooled
        case IdentityKind.SHARD | IdentityKind.MERGED_SAMPLE:
            return is_pooled
        case IdentityKind.ALIAS | IdentityKind.TEST_SET:
            return True
    assert_never(kind)


def _describe_conflict(
    scope: IdentityScope, column_names: Sequence[str], is_pooled: bool
) -> tuple[str, str]:
    """Return the problem and its remedy. `column_names` identify the tests of a table."""
    name, id_names = scope.field_name, column_names or ["ID_COLUMN"]
    match scope.kind:
        case IdentityKind.SAMPLE:
            return "a sample has different content", (
                "Import each log with --test-id name if it is one test, or with --test-id content "
                "if they are two"
            )
        case IdentityKind.ORIGIN:
            return "two samples have the same input and target, but another ID or metadata", (
                "Import each log with --test-id content if they are one test, or with --test-id "
                "name if the task and sample ID identify a test"
            )
        case IdentityKind.ATTEMPT:
            return "the same attempts are graded twice, as by a job and its regrade", (
                "Use only one" if is_pooled else "To compare them, pass --allow-mixed-scoring"
            )
        case IdentityKind.VERSION:
            return f"the {name} of a test differs, as in two versions of a benchmark", (
                "Use one version, or pass --allow-mixed-scoring if you know that the difference "
                "changes no score"
            )
        case IdentityKind.TRIAL:
            return "an attempt is in two results, and would count twice", (
                "Use only one of them, or join files of METR into one, in which each run_id "
                "counts once. Submit an Inspect AI log and its retries with one --worker-id, or "
                "with none if they were reported live"
            )
        case IdentityKind.SETTING:
            return f"the attempts at a test differ in their {name}", (
                "Use `forkline compare`, or pass --allow-mixed-models for the mean of both"
            )
        case IdentityKind.CONTENT:
            return "one task has two test IDs, and would count twice", (
                "Use only one of its domains, or import each file with --test-id name if they are "
                "two tests"
            )
        case IdentityKind.SHARD | IdentityKind.MERGED_SAMPLE:
            return "a shard is also part of a merged log, and would count twice", (
                "Use either the merged log or the directory of its shards"
            )
        case IdentityKind.SCORES:
            return "these are one evaluation with different scores", (
                "Use only one. A run keeps its records, so submit an edited log to a new run"
            )
        case IdentityKind.ALIAS:
            return f"columns {id_names[0]!r} and {name!r} both may name the test, but disagree", (
                "Import each table with the --test-column that does"
            )
        case IdentityKind.TEST_SET:
            return f"a numbered test differs in its {name}", (
                "If these are two tests, import each table with "
                f"{format_options('--test-column', [name, *id_names])}; if they are one, with "
                f"{format_options('--repeat-column', [name])}"
            )
        case IdentityKind.SPELLING:
            return "a test ID has two spellings", (
                "If they are one test, spell them alike. If each file has its own tests, import "
                f"the files with {format_options('--test-column', [':file', *id_names])}"
            )
    assert_never(scope.kind)


def _describe_identity(kind: IdentityKind, key: Hashable, value: object, file: Identities) -> str:
    if isinstance(value, SampleOrigin):
        return f"sample {file.test_names.get(str(key), value.sample_id)!r:.200}"
    if kind is IdentityKind.SAMPLE:
        return f"sample {file.test_names.get(str(value), key)!r:.200}"
    if kind in (IdentityKind.VERSION, IdentityKind.SETTING, IdentityKind.TRIAL):
        return f"{key!r:.200}"
    if kind is IdentityKind.ATTEMPT:
        return f"{key!r:.200} as {value!r:.200}"
    if kind is IdentityKind.TEST_SET:
        return f"test {key!r:.100} with {value!r:.100}"
    return f"{value!a:.200}"


def _iterate_examples(
    kind: IdentityKind, digest_key: str, parts: Sequence[DefinedScores]
) -> Iterator[str]:
    """Yield what each file among `parts` has under `digest_key`. Records have only its hash."""
    for part in () if kind in _KINDS_WITHOUT_EXAMPLES else parts:
        if part.identities and (identity := part.identities.find_identity(digest_key)):
            yield f"{part.name} has {_describe_identity(kind, *identity, part.identities)}"


def _build_error(
    scope: IdentityScope, digest_key: str, parts: Sequence[DefinedScores], is_pooled: bool
) -> ConflictError:
    files = [part.identities for part in parts if part.identities]
    column_names = files[-1].test_column_names if files else ()
    problem, remedy = _describe_conflict(scope, column_names, is_pooled)
    examples = ", and ".join(_iterate_examples(scope.kind, digest_key, parts))
    names = format_names(dict.fromkeys(part.name for part in parts))
    return ConflictError(f"{names}: {problem}{examples and f' ({examples})'}. {remedy}")


def check_consistency(
    parts: Sequence[DefinedScores], options: ImportOptions, is_pooled: bool
) -> None:
    """Raise `ConflictError` if `parts`, pooled or compared, identify a test differently."""
    # The workers of a table share its identities, and one file cannot contradict itself.
    files = {part.identities: part for part in reversed(parts) if part.identities}
    has_other_source = len(files) > 1 or any(part.sample_digests for part in parts)
    holders: dict[str, dict[str, DefinedScores]] = {}  # by key and digest
    for part in parts if has_other_source else ():
        identities = part.identities if part.identities and files[part.identities] is part else None
        for key, digest in identities.iterate_digests() if identities else part.sample_digests:
            if digest in (others := holders.setdefault(key, {})):
                continue
            scope = parse_scope(key) if others else None
            if scope and _is_checked(scope.kind, options, is_pooled):
                for other_digest, other in others.items():
                    if are_contradictory(scope.kind, digest, other_digest):
                        raise _build_error(scope, key, [other, part], is_pooled)
            others[digest] = part
