"""The importer for the `samples_*.jsonl` files of lm-evaluation-harness (`--log_samples`)."""

import hashlib
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import chain
from typing import Any

from forkline.errors import InvalidRecordError, RunIncompleteError
from forkline.importers.lm_eval import run_settings
from forkline.importers.lm_eval.results_file import TaskResults, build_manifest_keys
from forkline.importers.model.import_options import ImportOptions, select_choice
from forkline.importers.model.imported_log import (
    MAX_AUTOMATIC_TAG_LENGTH,
    Execution,
    ImportedLog,
    RepeatsByTest,
    TagFields,
    check_reported_score,
    compute_mean,
    convert_score,
    describe_samples,
    hash_content,
    is_same_score,
    is_skipped,
    list_present_scores,
    shorten_name,
)
from forkline.records.record_limits import MAX_RETRY
from forkline.records.validation import build_field_error, prefix_error

DOCUMENT_TAG = "document"
_RENAMED_FIELDS = {"task": "doc.task"}  # The tag `task` names the harness's task.

# Files of releases that write no `metrics` list hold a metric under every other key.
_NON_METRIC_FIELDS = frozenset(
    ("doc_id", "doc", "target", "arguments", "resps", "filtered_resps", "filter", "metrics")
) | {"doc_hash", "prompt_hash", "target_hash"}
# The fields of a multiple-choice document that change when a task shuffles its choices.
_CHOICE_FIELD = re.compile(r"(choice|option|ending)(s|[_ ]?[0-9a-z])|[a-j]", re.IGNORECASE)
_LABEL_FIELD = re.compile(
    r"(correct_?)?(answer|label|gold|target|correct)(_?(key|idx|index|letter|option|choice))?",
    re.IGNORECASE,
)
_POSITION_LABEL = re.compile(r"\(?([A-Za-z]|\d\d?)\)?")


@dataclass
class _Row:
    position: str  # in the file, for an error message
    document_id: str
    filter: str | None
    content_hash: str
    value_hash: str  # of the document's values in any order
    response_hash: str
    fields: dict[str, Any]  # of the document, that may become tags
    metrics: dict[str, Any]
    test_id: str = ""


def _iterate_leaves(value: object) -> Iterator[str]:
    if not isinstance(value, dict | list):
        yield str(value)
        return
    for item in value.values() if isinstance(value, dict) else value:
        yield from _iterate_leaves(item)


def _remove_labels(document: dict[str, Any]) -> dict[str, Any]:
    """Return `document` without the fields that give the position of the correct choice."""
    return {
        name: value
        for name, value in document.items()
        if not (_LABEL_FIELD.fullmatch(name) and _POSITION_LABEL.fullmatch(str(value)))
    }


def _hash_document(fields: dict[str, Any], document: dict[str, Any]) -> str:
    """Return the harness's `doc_hash`, or a hash that does not depend on the order of choices."""
    choices = {name: value for name, value in document.items() if _CHOICE_FIELD.fullmatch(name)}
    question = {
        name: item for name, item in _remove_labels(document).items() if name not in choices
    }
    if len(choice_texts := sorted(_iterate_leaves(choices))) > 1 and question:
        return hash_content([question, choice_texts])
    if fields.get("doc_hash"):
        return str(fields["doc_hash"])
    # The harness's own definition of `doc_hash`, so that older files overlap with newer ones.
    text = json.dumps(fields["doc"], indent=2, ensure_ascii=False)
    return hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()


def _parse_row(fields: object, position: str, tag_names: set[str]) -> _Row:
    if not isinstance(fields, dict) or not fields.keys() >= {"doc_id", "doc"}:
        raise build_field_error("a sample", "an object with doc_id and doc", fields)
    names = fields.get("metrics", list(fields.keys() - _NON_METRIC_FIELDS))
    if not isinstance(names, list) or not all(isinstance(name, str) for name in names):
        raise build_field_error("metrics", "a list of names", names)
    document = fields["doc"] if isinstance(fields["doc"], dict) else {"doc": fields["doc"]}
    return _Row(
        position=position,
        document_id=str(fields["doc_id"]),
        filter=str(fields["filter"]) if "filter" in fields else None,
        content_hash=_hash_document(fields, document),
        value_hash=hash_content(sorted(_iterate_leaves(_remove_labels(document)))),
        response_hash=hash_content(fields.get("resps")),
        fields={
            # One more character than an automatic tag may have excludes the whole field.
            name: value if name in tag_names else _truncate_value(value)
            for name, value in document.items()
            if name in tag_names
            or not (_CHOICE_FIELD.fullmatch(name) or _LABEL_FIELD.fullmatch(name))
        },
        metrics={name: fields.get(name) for name in names},
    )


def _truncate_value(value: object) -> object:
    if isinstance(value, str):
        return value[: MAX_AUTOMATIC_TAG_LENGTH + 1]
    return None if isinstance(value, dict | list) else value


def _decode_json(text: bytes, first_line_number: int) -> Any:
    try:
        return json.loads(text)
    except (ValueError, RecursionError) as error:
        line_number = first_line_number + getattr(error, "lineno", 1) - 1
        message = f"line {line_number}: malformed JSON: {getattr(error, 'msg', error)}"
        raise InvalidRecordError(message, line=line_number) from None


def _iterate_samples(lines: Iterable[bytes]) -> Iterator[tuple[str, object]]:
    """Yield the position and value of each sample. Release 0.4.2 writes one JSON array."""
    lines = iter(lines)
    for line_number, line in enumerate(lines, start=1):
        if line.lstrip().startswith(b"["):
            samples = _decode_json(b"\n".join(chain([line], lines)), line_number)
            yield from ((f"element {index}", sample) for index, sample in enumerate(samples))
        elif line.strip():
            yield f"line {line_number}", _decode_json(line, line_number)


def _parse_rows(lines: Iterable[bytes], options: ImportOptions) -> list[_Row]:
    tag_names = {name.removeprefix("doc.") for name in options.required_tags}
    tag_names.update(options.required_tags)
    rows = []
    for position, fields in _iterate_samples(lines):
        try:
            rows.append(_parse_row(fields, position, tag_names))
        except InvalidRecordError as error:
            raise prefix_error(error, position) from None
    return rows


def _assign_filters(rows: list[_Row], filter_names: list[str]) -> None:
    """Name the filters of releases that write a document once for each filter, without its name."""
    counts: Counter[tuple[str, str]] = Counter()
    unnamed_rows = [row for row in rows if row.filter is None]
    for row in unnamed_rows:
        counts[row.document_id, row.content_hash] += 1
        row.filter = str(counts[row.document_id, row.content_hash])
    filter_count = max(counts.values(), default=0)
    if len(filter_names) != filter_count:
        filter_names = ["none"] if filter_count == 1 else []
    for row in unnamed_rows if filter_names else ():
        row.filter = filter_names[int(row.filter or 0) - 1]


def _assign_test_ids(rows: list[_Row], task: str | None, options: ImportOptions) -> None:
    """Give each document a test ID. The harness counts documents with equal content separately."""
    documents = {(row.content_hash, row.document_id) for row in rows}
    counts = Counter(content_hash for content_hash, _ in documents)
    for row in rows:
        if options.test_id == "name":
            row.test_id = _format_document(task, row)
        elif counts[row.content_hash] > 1:
            row.test_id = hash_content([row.content_hash, row.document_id])
        else:
            row.test_id = row.content_hash


def _format_document(task: str | None, row: _Row) -> str:
    return f"{task or 'doc'}/{row.document_id}"


def _collect_scores(rows: list[_Row], metric: str, options: ImportOptions) -> RepeatsByTest:
    """Return the numbers of each document. The value of a row may be a list of them."""
    scores: RepeatsByTest = defaultdict(list)
    for row in rows:
        value = row.metrics.get(metric)
        items = (value or [None]) if isinstance(value, list) else [value]
        numbers = [convert_score(item, options.score_values) for item in items]
        # A row's `perplexity` is a log-likelihood.
        if metric == "perplexity" or None in numbers:
            error = build_field_error(metric, "a score that the harness averages", value)
            raise prefix_error(error, row.position)
        scores[row.test_id] += [
            None if number is None or math.isnan(number) else number
            for item, number in zip(items, numbers, strict=True)
            if not is_skipped(item, options.score_values)
        ]
    return {test_id: numbers for test_id, numbers in scores.items() if numbers}


def _split_lists(
    rows: list[_Row], metric: str, scores: RepeatsByTest, reported_score: float | None
) -> RepeatsByTest:
    """Return one test for each element of the lists, unless the harness averages each list."""
    rows = [row for row in rows if isinstance(row.metrics.get(metric), list)]
    if not rows:
        return scores
    # F1, BLEU, Matthews's correlation and the perplexities are computed from pairs of raw values.
    are_pairs = all(len(row.metrics[metric]) == 2 for row in rows)
    items = [item for row in rows for item in row.metrics[metric]]
    are_flags = all(str(item) in ("True", "False") for item in items)
    if reported_score is None:
        is_averaged = not are_pairs and all(set(item) <= {0, 1, None} for item in scores.values())
    else:
        is_averaged = are_flags or not are_pairs
    if not is_averaged:
        error = build_field_error(
            metric, "a score that the harness averages", rows[0].metrics[metric]
        )
        raise prefix_error(error, rows[0].position)
    if reported_score is not None and is_same_score(compute_mean(scores.values()), reported_score):
        return scores
    return {
        f"{test_id}/{index}": [number]
        for test_id, numbers in scores.items()
        for index, number in enumerate(numbers)
    }


def _remove_sentinel(
    metric: str, scores: RepeatsByTest, reported_score: float | None, options: ImportOptions
) -> RepeatsByTest:
    """Drop a value such as -1 among fractions if the reported score shows that it is a marker."""
    numbers = list_present_scores(chain.from_iterable(scores.values()))
    outliers = {number for number in numbers if not 0 <= number <= 1}
    if len(outliers) != 1 or (sentinel := min(outliers)) > -1 or not sentinel.is_integer():
        return scores
    if sentinel in options.score_values.values():
        return scores
    others = {test_id: repeats for test_id, repeats in scores.items() if sentinel not in repeats}
    mean, other_mean = compute_mean(scores.values()), compute_mean(others.values())
    if reported_score is not None:
        return others if is_same_score(other_mean, reported_score) else scores
    raise InvalidRecordError(
        f"{metric} is {sentinel:g} for {len(scores) - len(others):,} samples, which some tasks "
        f"write if a metric does not apply. The mean is {mean:.7g} with them and {other_mean:.7g} "
        f"without; pass --score-value={sentinel:g}=skip or --score-value={sentinel:g}={sentinel:g}"
    )


def _compute_metric(
    rows: list[_Row], metric: str, results: TaskResults, options: ImportOptions, is_truncated: bool
) -> RepeatsByTest:
    """Return the scores of `metric` as the harness aggregates them, or raise an error."""
    reported_score = results.get_score(metric, str(rows[0].filter))
    scores = _collect_scores(rows, metric, options)
    scores = _split_lists(rows, metric, scores, reported_score)
    scores = _remove_sentinel(metric, scores, reported_score, options)
    has_score = any(map(list_present_scores, scores.values()))
    has_nan = any("nan" in str(row.metrics.get(metric)) for row in rows)
    is_nan_confirmed = has_nan and results.reports_nan(metric, str(rows[0].filter))
    if has_score and reported_score is not None:
        subject = f"the {metric} of task {results.task!r} in {results.file_name}"
        mean = compute_mean(scores.values())
        check_reported_score(mean, reported_score, subject, options, is_truncated=is_truncated)
    elif (
        has_score and results.file_name and not (is_nan_confirmed or options.ignore_reported_score)
    ):
        raise InvalidRecordError(
            f"{results.file_name} reports no number for {metric},{rows[0].filter} of task "
            f"{results.task!r}, so the mean of the samples cannot be checked; pass "
            "--ignore-reported-score to pool it"
        )
    for row in rows:
        # The elements are no attempts: of unequal repeats, the method would keep the first.
        if isinstance(row.metrics.get(metric), list) and (numbers := scores.get(row.test_id)):
            scores[row.test_id] = [None if None in numbers else compute_mean([numbers])]
    return scores


def _has_flag_lists(rows: list[_Row], metric: str) -> bool:
    """Return whether every value of `metric` is a list of flags, whose mean is in [0, 1]."""
    values = (row.metrics.get(metric) or [] for row in rows)
    return all(
        isinstance(value, list) and all(item in (0, 1) for item in value) for value in values
    )


def _count_samples(rows: list[_Row], log: ImportedLog) -> Counter[str]:
    """Count the documents, other than those whose value was skipped as a declared marker."""
    suffix = "/0" if log.cluster_by else ""  # of the first test of a document that has several
    documents = {
        (row.document_id, test_id)
        for row in rows
        if (test_id := row.test_id + suffix) in log.selected_scores or log.metric not in row.metrics
    }
    return Counter(test_id for _, test_id in documents)


def import_samples(
    lines: Iterable[bytes], results: TaskResults, options: ImportOptions
) -> ImportedLog:
    """Return the scores of one samples file, checked against the `results` of its task."""
    rows = _parse_rows(lines, options)
    _assign_filters(rows, results.list_filters())
    filter_name = select_choice("filter", options.filter, {str(row.filter) for row in rows})
    rows = [row for row in rows if row.filter == filter_name]
    _assign_test_ids(rows, results.task, options)
    rows_by_test = {row.test_id: row for row in rows}
    metrics = sorted({name for row in rows for name in row.metrics})
    metric = select_choice("metric", options.get_requested_metric(metrics), metrics)
    # The file holds no run ID, and its name changes when it is copied.
    run_hash = hash_content(sorted({(row.content_hash, row.response_hash) for row in rows}))
    log = ImportedLog(
        worker_id=options.worker_id or f"lm-eval/{run_hash[:16]}",
        is_worker_named=options.worker_id is not None,
        kind="harness samples file",
        metric=metric,
        scores={},
        task=results.task,
        is_task_certain=results.is_task_certain,
        offered_metrics=metrics,
        reducer=filter_name,
        unit_metrics={name for name in metrics if _has_flag_lists(rows, name)},
        groups=results.list_groups(metric, filter_name),
    )
    planned_count = max(results.get_sample_count(), len(rows_by_test))
    if is_truncated := len(rows_by_test) < planned_count:
        counts = f"{len(rows_by_test):,} of the {planned_count:,}"
        log.gaps.append(f"the file has {counts} samples that {results.file_name} reports")
    if not (results.file_name or options.ignore_reported_score):
        log.gaps.append(
            "no results file matches the samples file, so it may lack documents or not have the "
            "harness's score; keep the names samples_TASK_DATE.jsonl and results_DATE.json in one "
            "directory, or pass --ignore-reported-score"
        )
    for name in metrics:
        try:
            scores = _compute_metric(rows, name, results, options, is_truncated)
            if scores.keys() <= rows_by_test.keys():
                log.scores[name] = scores
            elif name == metric:
                log.scores[name], log.cluster_by = scores, DOCUMENT_TAG
            else:
                raise InvalidRecordError(
                    "it has several scores a document; select it with --metric"
                )
        except (InvalidRecordError, RunIncompleteError) as error:
            if name == metric:
                raise
            log.diagnostics.append(f"metric {name!r} is not imported: {error}")
    log.sample_counts = _count_samples(rows, log)
    _describe_tests(log, rows_by_test, results, options)
    if results.file_name:
        _describe_run(log, results, options)
    is_scored_by_test: dict[str, bool] = defaultdict(bool)
    for test_id, repeats in log.scores[metric].items():
        document = _get_document(test_id, rows_by_test)
        is_scored_by_test[document.test_id] |= bool(list_present_scores(repeats))
    for state, outcome in ((None, "are left out"), (False, "count as missing")):
        names = [
            row.document_id
            for key, row in rows_by_test.items()
            if is_scored_by_test.get(key) is state
        ]
        if names:
            predicate = f"have no {metric} and {outcome}, by doc_id"
            log.diagnostics.append(describe_samples(names, len(rows_by_test), predicate))
    left_out_count = planned_count - sum(is_scored_by_test.values())
    log.metadata = {"metric": metric, "filter": filter_name, "left_out_count": left_out_count}
    log.metadata |= {"model": log.model} if log.model else {}
    return log


def _describe_run(log: ImportedLog, results: TaskResults, options: ImportOptions) -> None:
    """Fill in what only the results file says: the model, the settings and the trial."""
    document, task = results.document, str(results.task)
    log.model, log.settings = (
        run_settings.get_model(document),
        run_settings.get_settings(document, task),
    )
    log.scoring = run_settings.get_scoring(document, task, str(log.reducer))
    log.scorer_options = {
        name: run_settings.get_metric_options(document, task, name) for name in log.scores
    }
    log.manifest_keys = list(build_manifest_keys(results.file_name, task))
    seeds, start_time = run_settings.get_seeds(document, task), document.date
    log.replicate_keys = [seeds] if seeds else []
    if not (seeds and isinstance(start_time, int | float) and 0 <= start_time < MAX_RETRY / 1000):
        return
    # Runs with equal seeds are executions of one trial, unless the caller tells them apart.
    retry = round(start_time * 1000)
    names = [task, options.worker_id, f"seeds={hash_content(seeds)[:8]}"]
    names += [f"start={retry}"] if options.has_planned_repeats and not options.worker_id else []
    execution = Execution(shorten_name("/".join(filter(None, names))), retry)
    log.executions = {key: [execution] for key in chain(log.sample_counts, *log.scores.values())}


def _get_document(test_id: str, rows_by_test: dict[str, _Row]) -> _Row:
    """Return the row of a test, which may be one element of the row's list of scores."""
    return rows_by_test.get(test_id) or rows_by_test[test_id.rpartition("/")[0]]


def _describe_tests(
    log: ImportedLog, rows_by_test: dict[str, _Row], results: TaskResults, options: ImportOptions
) -> None:
    """Fill in the tags, names and keys of the tests of `log`."""
    fields_by_test = {}
    for test_id in dict.fromkeys(chain.from_iterable(log.scores.values())):
        row = _get_document(test_id, rows_by_test)
        fields = {_RENAMED_FIELDS.get(name, name): value for name, value in row.fields.items()}
        fields_by_test[test_id] = {"task": results.task} | fields
        if log.cluster_by:
            fields_by_test[test_id][log.cluster_by] = row.test_id
        log.test_names[test_id] = _format_document(log.task, row) + test_id[len(row.test_id) :]
        log.test_ids_by_key[row.document_id, row.value_hash] = row.test_id
        if results.is_task_certain:
            log.test_ids_by_key[results.task, row.document_id] = row.test_id
    log.tag_fields = TagFields(fields_by_test, {"task", log.cluster_by, *options.required_tags})
