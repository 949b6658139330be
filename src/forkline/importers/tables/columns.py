"""Which column of a score table holds the test, the scores, the worker and the tags.

A column is chosen by its name only if it is the one candidate for its role.
"""

import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

import msgspec

from forkline.errors import InvalidRecordError
from forkline.importers.model.import_description import ImportDescription
from forkline.importers.model.import_options import ImportOptions, format_names, format_options
from forkline.importers.tables.cells import Table, normalize_column_name
from forkline.importers.tables.scores import is_score
from forkline.records.export_mark import EXPORT_FIELDS
from forkline.records.record_layout import DEFAULT_METRIC

EXPORT_COLUMNS = ("worker_id", "lineage", "execution", "test_id", "metric", "repeat", "score")
DETAILS_COLUMN = "forkline_details"  # JSON, in the first row of each record
# An export of many runs starts with this column and their labels, and also has the second one.
RUN_ID_COLUMN, METADATA_COLUMN = "run_id", "metadata"
Evidence = dict[str, list[str]] | list[str]

FILE_COLUMN = ":file"  # the name by which options refer to the file of a row
ROW_COLUMN = ":row"  # and to the index of a row among those of its test

_NO_TEST_COLUMN = "no column is known to name the test; pass --test-column"
_TEST_NOUNS = ("test", "test_case", "instance", "sample", "question", "problem", "doc", "example")
# Of several that group the rows alike, the first gives the test IDs.
_TEST_NAMES = (
    *(f"{noun}_id" for noun in (*_TEST_NOUNS, "case", "item", "task")),
    *("test", "test_case", "test_name", "id", "instance", "problem", "question", "task"),
    "task_name",
)
# Never chosen, but they may name the test in place of the column that would be.
_OTHER_TEST_NAME = re.compile(
    rf"({'|'.join(_TEST_NOUNS)}|case|item|task|challenge|scenario|puzzle)"
    r"(_(id|name|idx|index|key|number|no|uid|uuid|hash|slug))?|prompt_id|qid"
)
# Some tools give these names to the ID of an attempt, and others to the ID of a test.
_ROW_ID_NAME = re.compile(r"id|uuid|sample(_(id|idx|index|number|uuid))?")
_ENTITY_NAME = re.compile(
    r"(.+_)?(id|name|path|slug|title|task|problem|question|input|prompt|query|env|environment)"
    r"|(task|problem|question|input|prompt)_(text|statement|description)|exercise|issue|bug"
)
_RANDOM_ID = re.compile(r"[\da-f-]{8,}")
_ATTEMPT_NAME = re.compile(
    r"(repeat|repetition|rep|replicate|trial|epoch|seed|attempt|rollout|execution)"
    r"(_(id|name|idx|index|number|num|no))?"
)
_RETRY_NAME = re.compile(r"retry(_(idx|index|number|num|no))?")
_INDEX_NAME = re.compile(r"|index|unnamed:_0|_index_level_0_")  # the row labels of pandas and R
_SCORE_NAMES = (
    *("score", "reward", "correct", "is_correct", "resolved", "passed", "pass", "success"),
    *("solved", "accuracy", "acc", "exact_match", "grade"),
)
_VERDICT_NAME = re.compile(
    r"(.+_)?(correct|resolved|passed|pass|passes|success|solved|results?|outcomes?)"
)
_FALLBACK_SCORE_NAMES = ("value", "result", "outcome")
_OTHER_SCORE_NAME = re.compile(
    r"em|f1|acc_norm|bleu|rouge.*|rating|pass(@|_at_)\d+|.+_(score|reward|accuracy)|score_.+"
)
_MODEL_NAME = re.compile(
    r"(model|agent|checkpoint|adapter|lora|scaffold)(_(name|id|path|version|name_or_path))?"
)
# A value of such a column is a whole evaluation, whose tests need not be those of another value.
_RUN_NAME = re.compile(r"(run|experiment|eval|evaluation|submission|step)(_(name|id))?")
# Some tools write a metric, such as "lint" or "correctness", under these names of a run.
RUN_OR_METRIC_NAME = re.compile(r"(eval|evaluation|step)(_name)?")
# Beside a score column such as "value", these hold metrics even if each test has only one.
METRIC_KEY_NAME = re.compile(
    r"name|key|variable|measure|(metric|measure|score|feedback)_(name|key|id|type)"
)
# The rows of a test that differ in one of the following columns are never its repeats by default.
SETTING_NAME = re.compile(
    r"(.+_)?(variant|config|configuration|condition|arm|setting|prompt|template|filter|judge|grader"
    r"|scorer|metric|system|policy|solver|strategy|temperature|top_p|effort|dtype|quantization"
    r"|version|revision|commit|shots|fewshot|model|llm)(_(name|id|version))?"
)
TEST_SET_NAME = re.compile(
    r"(subject|topic|category|domain|data_?set|benchmark|suite|split|subset|repo|repository"
    r"|language|env|environment|task|subtask)(_(name|id))?"
)


class ExportDetails(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A cell of `DETAILS_COLUMN`."""

    evidence: Evidence = {}  # other than the tests, which have rows
    tags: dict[str, str] = {}  # the tag of each column that would not be read as that tag
    imported_from: ImportDescription | None = None


@dataclass(frozen=True)
class TableColumns:
    """Column indexes by role."""

    tests: list[int]  # their cells together identify a test
    aliases: list[int]  # other candidates for the test, which group the rows alike
    scores: list[int]  # the selected one first
    metric: int | None  # in a table with a row for each metric
    worker: int | None
    lineage: list[int]
    models: list[int]  # their cells together identify a model
    repeats: list[int]  # their cells together identify a repeat of a test
    retry: int | None  # it orders the executions of one repeat
    tags: dict[str, int]  # required, by tag name
    others: list[int]  # without a role


def count_known_columns(cells: list[str], options: ImportOptions) -> int:
    """Return how many of the test column and the score column `cells` name, as a header would."""
    names = {FILE_COLUMN, *map(normalize_column_name, cells)}
    score_names = [*_SCORE_NAMES, *_FALLBACK_SCORE_NAMES, options.metric or DEFAULT_METRIC]
    return sum(
        not names.isdisjoint(map(normalize_column_name, expected))
        for expected in (options.test_columns or _TEST_NAMES, options.score_columns or score_names)
    )


def has_conventional_role(name: str) -> bool:
    """Return whether a column `name` is taken for a model or for the number of an attempt."""
    normalized = normalize_column_name(name)
    patterns = _MODEL_NAME, _ATTEMPT_NAME, _RETRY_NAME, _INDEX_NAME
    return any(item.fullmatch(normalized) for item in patterns)


def is_run_column(name: str) -> bool:
    """Return whether the column with the normalized `name` identifies a model or a run."""
    return bool(_MODEL_NAME.fullmatch(name) or _RUN_NAME.fullmatch(name))


def is_generic_score_column(name: str) -> bool:
    """Return whether the normalized `name` leaves it to another column to name the metric."""
    return name in (DEFAULT_METRIC, *_FALLBACK_SCORE_NAMES)


def is_verdict_column(name: str) -> bool:
    """Return whether a column `name` says that something passed, even if its cells are numbers."""
    return bool(_VERDICT_NAME.fullmatch(normalize_column_name(name)))


def is_metric_name(text: str) -> bool:
    """Return whether `text` would name a score if it were the name of a column."""
    name = normalize_column_name(text)
    return name in _SCORE_NAMES or bool(_OTHER_SCORE_NAME.fullmatch(name))


def is_counter_column(name: str) -> bool:
    """Return whether the normalized `name` says that its numbers count a test's attempts."""
    return bool(_ATTEMPT_NAME.fullmatch(name)) and "seed" not in name


class TableHeader:
    """Looks up columns by name, whatever their case and spaces."""

    def __init__(self, names: list[str]) -> None:
        self.names = names
        self.normalized_names = list(map(normalize_column_name, names))
        self.is_export = set(EXPORT_COLUMNS) <= set(names)  # which declares the columns' roles

    def find_column(self, name: str) -> int | None:
        """Return the index of the column `name`."""
        indexes = self.match_columns(normalize_column_name(name).__eq__)
        if len(indexes) > 1:
            indexes = [index for index in indexes if self.names[index] == name]
            if len(indexes) != 1:
                raise InvalidRecordError(f"the header has several columns named {name!r}")
        return indexes[0] if indexes else None

    def find_columns(self, names: Iterable[str]) -> list[int]:
        """Return the indexes of those of `names` that the header has."""
        return [index for name in names if (index := self.find_column(name)) is not None]

    def match_columns(self, predicate: Callable[[str], object]) -> list[int]:
        """Return the indexes of the columns whose normalized name satisfies `predicate`."""
        return [index for index, name in enumerate(self.normalized_names) if predicate(name)]

    def require_columns(self, option: str, names: Sequence[str]) -> list[int]:
        """Return the index of each of `names`."""
        for name in names:
            if self.find_column(name) is None:
                raise self.build_error(f"{option} {name!r} is not a column")
        return self.find_columns(names)

    def build_error(self, problem: str) -> InvalidRecordError:
        """Return an error that lists the columns."""
        names = format_names([repr(name) for name in self.names if name])
        return InvalidRecordError(f"{problem}; the table's header has {names}")

    def format_columns(self, indexes: Iterable[int]) -> str:
        """Return the names of `indexes` for a message."""
        return format_names([repr(self.names[index]) for index in indexes])


def _find_score_columns(
    table: Table, header: TableHeader, options: ImportOptions, has_metric: bool, named: set[int]
) -> list[int]:
    def is_candidate(index: int) -> bool:
        cells = table.columns[index]
        return cells.has_cells and all(is_score(x, options.score_values) for x in cells.values)

    indexes = header.require_columns("--score-column", options.score_columns)
    if header.is_export:
        return indexes or header.find_columns([DEFAULT_METRIC])
    known = [index for index in header.find_columns(_SCORE_NAMES) if index not in named]
    selected = None if has_metric or options.metric is None else header.find_column(options.metric)
    if indexes and selected not in indexes and options.metric == DEFAULT_METRIC:
        selected = None  # It is the name under which the first --score-column is stored.
    if selected is not None:
        if indexes and selected != indexes[0] and options.is_run_metric:
            raise InvalidRecordError(
                f"--score-column selects {options.score_columns[0]!r}, but the run has the metric "
                f"{options.metric!r}; choose with --metric"
            )
        return list(dict.fromkeys([selected, *(indexes or sorted(known))]))
    if not indexes:
        fallbacks = header.find_columns(_FALLBACK_SCORE_NAMES)
        if not (indexes := known or fallbacks[:1]):
            raise header.build_error("no column is known to hold the score; pass --score-column")
        if header.normalized_names[indexes[0]] != DEFAULT_METRIC:
            rivals = {*fallbacks, *header.match_columns(_OTHER_SCORE_NAME.fullmatch)}
            indexes += filter(is_candidate, sorted(rivals - named - set(indexes)))
        if len(indexes) > 1:
            raise InvalidRecordError(
                f"several columns hold a score: {header.format_columns(indexes)}; "
                "choose with --score-column"
            )
    if options.metric not in (None, DEFAULT_METRIC) and not has_metric:
        raise header.build_error(f"--metric {options.metric!r} is not a column")
    return indexes


def _count_values(table: Table, *indexes: int | None) -> int:
    """Return the number of distinct rows in those of the columns `indexes` that exist."""
    first, *others = (table.read_texts(index) for index in indexes if index is not None)
    return first.count_keys(*others)


def _are_all_cells(table: Table, index: int, predicate: Callable[[str], object]) -> bool:
    column = table.columns[index]
    return column.codes.all() and all(map(predicate, map(str, column.iterate_values())))


def _find_aliases(table: Table, header: TableHeader, test: int, excluded: set[int]) -> list[int]:
    """Return the other candidates for the test column, which must group the rows as `test` does."""
    is_row_id = bool(_ROW_ID_NAME.fullmatch(header.normalized_names[test]))
    test_count, aliases = _count_values(table, test), []
    is_random = is_row_id and _are_all_cells(table, test, _RANDOM_ID.fullmatch)
    is_random = is_random and not _are_all_cells(table, test, str.isdigit)
    for index, name in enumerate(header.normalized_names):
        is_test_name = name in _TEST_NAMES or _OTHER_TEST_NAME.fullmatch(name)
        is_candidate = is_test_name or (is_row_id and _ENTITY_NAME.fullmatch(name))
        if not (is_candidate or is_random) or index == test or index in excluded:
            continue
        value_count = _count_values(table, index)
        # Beside a random ID, a column of any name may be the test if its values recur.
        if not is_candidate and 2 * value_count > test_count:
            continue
        # A constant names the benchmark, unless the rows may be the attempts of a single test.
        if value_count == 1 and not (is_row_id and is_test_name):
            continue
        if not test_count == value_count == _count_values(table, test, index):
            first, second = header.names[test], header.names[index]
            raise InvalidRecordError(
                f"column {first!r} ({test_count:,} values) or {second!r} ({value_count:,}) may "
                "name the test; choose with --test-column, or if both do together, pass "
                + format_options("--test-column", [second, first])
            )
        aliases.append(index)
    return aliases


def _check_test_has_repeats(
    table: Table, header: TableHeader, test: int, metric: int | None, attempts: list[int]
) -> None:
    """Refuse a table whose attempt numbers recur, although no value of `test` does."""
    if not attempts or _count_values(table, test, metric) < len(table):
        return
    for index in attempts:
        if 1 < _count_values(table, index) < _count_values(table, test):
            raise InvalidRecordError(
                f"column {header.names[index]!r} has several values, but no "
                f"{header.names[test]!r} has several rows, so it may name attempts; pass "
                "--test-column with the column that names the test. If each row is the last retry "
                f"of its test, also pass {format_options('--retry-column', [header.names[index]])}"
            )


def _find_retry_column(header: TableHeader, options: ImportOptions, named: set[int]) -> list[int]:
    if options.retry_column is not None:
        return header.require_columns("--retry-column", [options.retry_column])
    indexes = [item for item in header.match_columns(_RETRY_NAME.fullmatch) if item not in named]
    if len(indexes) > 1:
        raise header.build_error("several columns number the retries; choose with --retry-column")
    return indexes


def _find_index_column(table: Table, header: TableHeader) -> list[int]:
    """Return the column of row numbers. Several such columns are the levels of a key."""
    indexes = [x for x in header.match_columns(_INDEX_NAME.fullmatch) if table.columns[x].has_cells]
    return indexes if len(indexes) == 1 and _are_all_cells(table, indexes[0], str.isdigit) else []


def find_columns(table: Table, options: ImportOptions) -> TableColumns:
    """Return the columns that `options` name, and otherwise those with a conventional name."""
    header = TableHeader(table.header)
    tests = header.require_columns("--test-column", options.test_columns)
    if not (tests or header.find_columns(_TEST_NAMES)):
        raise header.build_error(_NO_TEST_COLUMN)
    workers = header.find_columns(["worker_id"] if header.is_export else ["worker_id", "worker"])
    if options.worker_column is not None:
        workers = header.require_columns("--worker-column", [options.worker_column])
    if len(workers) > 1:
        raise header.build_error("several columns name the worker; choose with --worker-column")
    lineage = header.require_columns("--lineage-column", options.lineage_columns)
    lineage = lineage or header.find_columns(["lineage"])
    repeats = header.require_columns("--repeat-column", options.repeat_columns)
    tags = {
        name: header.require_columns(option, [name])[0]
        for name, option in options.required_tags.items()
    }
    metric = next(iter(header.find_columns(["metric", "metric_name", "scorer"])), None)
    scores = _find_score_columns(table, header, options, metric is not None, {*tests, *repeats})
    models = header.match_columns(_MODEL_NAME.fullmatch)
    attempts = header.match_columns(_ATTEMPT_NAME.fullmatch)
    retries = _find_retry_column(header, options, {*tests, *scores, *repeats, *tags.values()})
    used = {*scores, *workers, *lineage, *retries, *header.find_columns(EXPORT_FIELDS)}
    used |= set() if metric is None else {metric}
    aliases: list[int] = []
    if not tests:
        candidates = [
            item for item in header.find_columns(_TEST_NAMES) if item not in used | {*repeats}
        ]
        if not candidates:
            raise header.build_error(_NO_TEST_COLUMN)
        # A column that the caller names as a tag is a group of tests, if another can be the test.
        test = next((item for item in candidates if item not in tags.values()), candidates[0])
        tests = [test]
        if not header.is_export:
            excluded = {*used, *repeats, *tags.values(), *models, *attempts}
            aliases = _find_aliases(table, header, test, excluded)
            _check_test_has_repeats(table, header, test, metric, attempts)
    elif not header.is_export:
        attempts += header.match_columns(_ROW_ID_NAME.fullmatch)
    used |= {*tests, *tags.values()}
    attempts = sorted({*attempts, *repeats, *(models if options.allow_mixed_models else ())} - used)
    used |= {*attempts, *_find_index_column(table, header)}
    return TableColumns(
        tests=tests,
        aliases=aliases,
        scores=scores,
        metric=metric,
        worker=next(iter(workers), None),
        lineage=lineage,
        models=models,
        repeats=attempts,
        retry=next(iter(retries), None),
        tags=tags,
        others=[index for index in range(len(header.names)) if index not in used],
    )
