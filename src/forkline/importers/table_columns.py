"""Which column of a score table holds the test, the scores, the worker and the tags."""

from collections.abc import Sequence
from dataclasses import dataclass

from forkline.errors import InvalidRecordError
from forkline.importers.import_options import ImportOptions, format_names
from forkline.importers.table_cells import normalize_column_name

_TEST_NOUNS = ("test", "test_case", "instance", "sample", "question", "problem", "doc", "example")
# In order of precedence: beside `sample_id`, a `task` is a group of tests.
TEST_NAMES = (
    *(f"{noun}_id" for noun in (*_TEST_NOUNS, "case", "item", "task")),
    *("test", "test_case", "test_name", "id", "instance", "problem", "question", "task"),
)
_SCORE_NAMES = frozenset(
    ("score", "reward", "correct", "is_correct", "resolved", "passed", "pass", "success", "solved")
) | {"accuracy", "acc", "exact_match", "grade"}
_FALLBACK_SCORE_NAMES = ("value", "result", "outcome")
_MODEL_NAMES = ("model", "model_name", "model_id", "model_name_or_path", "agent", "checkpoint")
# Columns that tell a test's repeats apart.
REPEAT_NAMES = frozenset(
    ("repeat", "trial", "epoch", "seed", "attempt", "run", "run_id", "execution")
)
# Columns within which a table may number its tests.
SCOPE_NAMES = frozenset(
    ("task", "task_id", "task_name", "subject", "benchmark", "dataset", "suite", "domain", "split")
) | {"category", "repo", "language", "subset"}


@dataclass(frozen=True)
class TableColumns:
    """Column indexes by role."""

    tests: list[int]  # their cells together identify a test
    scores: list[int]  # the selected one first
    metric: int | None  # in a table with a row for each metric
    worker: int | None
    lineage: list[int]
    model: int | None
    tags: dict[str, int]  # required, by tag name
    others: list[int]  # tags if they describe the tests


def count_known_columns(cells: list[str], options: ImportOptions) -> int:
    """Return how many of the test column and the score column `cells` name, as a header would."""
    names = set(map(normalize_column_name, cells))
    score_names = [*_SCORE_NAMES, *_FALLBACK_SCORE_NAMES, options.metric or "score"]
    return sum(
        not names.isdisjoint(map(normalize_column_name, expected))
        for expected in (options.test_columns or TEST_NAMES, options.score_columns or score_names)
    )


class _Header:
    def __init__(self, names: list[str]) -> None:
        self._names = names
        self.normalized_names = list(map(normalize_column_name, names))

    def find_column(self, *candidates: str) -> int | None:
        """Return the index of the first of `candidates` that the header has."""
        for candidate in candidates:
            name = normalize_column_name(candidate)
            indexes = [index for index, item in enumerate(self.normalized_names) if item == name]
            if len(indexes) > 1:
                indexes = [index for index in indexes if self._names[index] == candidate]
                if len(indexes) != 1:
                    raise InvalidRecordError(f"the header has several columns named {candidate!r}")
            if indexes:
                return indexes[0]
        return None

    def require_columns(self, option: str, names: Sequence[str]) -> list[int]:
        """Return the index of each of `names`."""
        indexes = []
        for name in names:
            if (index := self.find_column(name)) is None:
                raise self.build_error(f"{option} {name!r} is not a column")
            indexes.append(index)
        return indexes

    def build_error(self, problem: str) -> InvalidRecordError:
        """Return an error that lists the columns."""
        names = format_names([repr(name) for name in self._names if name])
        return InvalidRecordError(f"{problem}; the table's header has {names}")


def _find_score_columns(header: _Header, options: ImportOptions, has_metric: bool) -> list[int]:
    known = [index for index, name in enumerate(header.normalized_names) if name in _SCORE_NAMES]
    indexes = header.require_columns("--score-column", options.score_columns)
    selected = None if has_metric or options.metric is None else header.find_column(options.metric)
    if selected is not None:
        return list(dict.fromkeys([selected, *(indexes or known)]))
    if not indexes and len(known) > 1:
        raise header.build_error("several columns hold a score; choose with --score-column")
    fallback = header.find_column(*_FALLBACK_SCORE_NAMES)
    if not (indexes := indexes or known or ([] if fallback is None else [fallback])):
        raise header.build_error("no column is known to hold the score; pass --score-column")
    if options.metric not in (None, "score") and not has_metric:
        raise header.build_error(f"--metric {options.metric!r} is not a column")
    return indexes


def find_columns(names: list[str], options: ImportOptions) -> TableColumns:
    """Return the columns that `options` name, and otherwise those with a conventional name."""
    header = _Header(names)
    tests = header.require_columns("--test-column", options.test_columns)
    if not tests:
        if (index := header.find_column(*TEST_NAMES)) is None:
            raise header.build_error("no column is known to name the test; pass --test-column")
        tests = [index]
    metric = header.find_column("metric", "scorer")
    scores = _find_score_columns(header, options, metric is not None)
    worker = header.find_column("worker_id", "worker")
    if options.worker_column is not None:
        (worker,) = header.require_columns("--worker-column", [options.worker_column])
    lineage = header.require_columns("--lineage-column", options.lineage_columns)
    if not lineage and (index := header.find_column("lineage")) is not None:
        lineage = [index]
    tags: dict[str, int] = {}
    for option, tag_names in [
        ("--tag-column", options.tag_columns),
        ("--cluster-by", [options.cluster_by] if options.cluster_by else []),
        ("--where", list(options.where)),
    ]:
        tags |= dict(zip(tag_names, header.require_columns(option, tag_names), strict=True))
    used = {*tests, *scores, metric, worker, *lineage, *tags.values()}
    others = [
        index
        for index, name in enumerate(header.normalized_names)
        if name and index not in used and header.normalized_names.count(name) == 1
    ]
    model = header.find_column(*_MODEL_NAMES)
    return TableColumns(tests, scores, metric, worker, lineage, model, tags, others)
