"""The importer for Inspect AI logs. It needs the optional extra `forkline[inspect]`."""

import gzip
import json
import re
from collections import Counter
from collections.abc import Hashable, Iterable
from pathlib import Path
from typing import IO, Literal, cast

from inspect_ai.log import EvalLog, EvalSample, read_eval_log, read_eval_log_sample
from inspect_ai.model import ChatMessage

from forkline.errors import InvalidRecordError, RunIncompleteError
from forkline.importers.inspect.attempt_identities import build_attempt_identities
from forkline.importers.inspect.graders import (
    describe_implicit_grader,
    select_probed_samples,
    select_scoring_events,
)
from forkline.importers.inspect.log_scores import LogScores, get_tag_name, list_declared_metrics
from forkline.importers.inspect.log_settings import get_scoring, get_seeds, get_settings
from forkline.importers.inspect.manifests import build_manifest_keys
from forkline.importers.inspect.trials import LogTrials, get_start_milliseconds, get_task_id
from forkline.importers.model.file_errors import mark_excluded_task
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import (
    Attempt,
    ImportedLog,
    SampleOrigin,
    TagFields,
    describe_samples,
    hash_content,
    shorten_name,
)

_TRANSCRIPT_FIELDS = {"messages", "events", "store", "timelines", "events_data"}
_MIN_TAG_VALUE_LIMIT = 16  # so that a shard of a few samples keeps its tags
_REMOVED_MEDIA = "<base64-data-removed>"  # what a log written with --no-log-images holds
# A streamed sample differs from its log in such content. The log escapes lone surrogates.
_ALTERED_CONTENT = re.compile(f"{_REMOVED_MEDIA}|[\ud800-\udfff]")
# A further version of each sample whose caller has declared that its name identifies it. Two such
# samples always agree, whereas the sample of a live run agrees only by its content.
_DECLARED_NAME = "declared name"


def _read_log(source: Path | IO[bytes], log_format: Literal["eval", "json"]) -> EvalLog:
    path = source if isinstance(source, Path) and log_format == "eval" else None
    excluded_fields = _TRANSCRIPT_FIELDS if path else None
    try:
        log = read_eval_log(
            source, format=log_format, resolve_attachments="core", exclude_fields=excluded_fields
        )
        for sample in select_probed_samples(log) if path else ():
            assert path is not None
            events = read_eval_log_sample(
                path, sample.id, sample.epoch, format="eval", exclude_fields={"messages", "store"}
            ).events
            sample.events = select_scoring_events(events)
        return log
    except Exception as error:  # The reader raises the errors of its ZIP, JSON and model libraries.
        raise InvalidRecordError(f"not a readable Inspect AI log: {error!s:.500}") from error


def has_succeeded(path: str) -> bool:
    """Return whether the file is a readable log with the status `success`."""
    try:
        with (gzip.open if path.endswith(".gz") else open)(path, "rb") as file:
            log_format: Literal["eval", "json"] = "json" if ".json" in path[-8:] else "eval"
            log = read_eval_log(cast(IO[bytes], file), header_only=True, format=log_format)
    except Exception:  # as in `_read_log`
        return False
    return log.status == "success"


def _describe_message(message: ChatMessage) -> list[object]:
    """Return a message's content without its ID, which is random."""
    parts = [] if isinstance(message.content, str) else message.content
    media = [
        part.model_dump(mode="json", exclude_none=True) for part in parts if part.type != "text"
    ]
    return [message.role, message.text, media]


def _describe_question(sample: EvalSample) -> dict[str, object]:
    """Return the content that identifies `sample`."""
    messages: list[list[object]] = [["user", sample.input, []]]
    if not isinstance(sample.input, str):
        messages = [_describe_message(message) for message in sample.input]
    if sample.choices:
        # Shuffling changes the order of the choices and the letter of the target.
        return {"input": messages, "choices": sorted(sample.choices)}
    targets = [sample.target] if isinstance(sample.target, str) else sample.target
    return {"input": messages, "target": sorted(targets)}


def _identify_samples(
    task: str, samples: dict[str, EvalSample]
) -> dict[str, tuple[str, SampleOrigin]]:
    """Return the test ID and origin of each sample ID.

    Distinct samples of a log are distinct tests. Inspect AI numbers the samples that have no ID,
    so an integer may name another question after a shuffle or in another shard. It is used only
    where the content does not identify the sample.
    """
    questions = {name: _describe_question(sample) for name, sample in samples.items()}
    hashes = {name: hash_content(question) for name, question in questions.items()}
    hash_counts = Counter(hashes.values())
    identities = {}
    for name, content_hash in hashes.items():
        sample = samples[name]
        is_shared = hash_counts[content_hash] > 1 or _REMOVED_MEDIA in json.dumps(questions[name])
        test_id = hash_content([content_hash, name]) if is_shared else content_hash
        environment: object = [sample.metadata, sample.files, sample.setup]
        if isinstance(sample.id, str):  # It identifies the sample within its task.
            test_id, environment = f"{name:.200}#{content_hash[:12]}", task
        has_own_content = len(samples) > 1 and not is_shared
        identities[name] = test_id, SampleOrigin(name, hash_content(environment), has_own_content)
    return identities


def _build_sample_key(log: EvalLog, sample: EvalSample) -> Hashable:
    """Return what stays the same if a task randomizes the text of `sample`."""
    if isinstance(sample.id, str):
        arguments = {
            name: value for name, value in log.eval.task_args.items() if "seed" not in name
        }
        return log.eval.task, repr(sorted(arguments.items())), sample.id
    text = sample.input
    words = (text if isinstance(text, str) else " ".join(item.text for item in text)).split()
    # Without an order to shuffle, equal words with unequal content are different media or targets.
    if not isinstance(text, str) or len(sample.target) != 1 or sample.choices:
        return None
    return log.eval.task, sample.id, hash_content(sorted(words))


def _count_planned_samples(log: EvalLog) -> int:
    """Return the number of sample epochs that the task was to run."""
    merged_count = log.eval.shards.sample_count if log.eval.shards else None
    sample_count = max(len(log.eval.dataset.sample_ids or ()), merged_count or 0)
    listed_count = sample_count * (log.eval.config.epochs or 1)
    return max(listed_count, log.results.total_samples if log.results else 0)


def _add_scores(
    imported: ImportedLog, log: EvalLog, options: ImportOptions, test_ids: dict[str, str]
) -> None:
    """Fill in the scores of `imported`. `test_ids` is by sample ID."""
    samples, trials = log.samples or [], LogTrials(log, options.worker_id)
    planned_count = max(_count_planned_samples(log), len(samples))
    log_scores = LogScores(log, options, is_truncated=len(samples) < planned_count)
    selected = log_scores.selected
    log_scores.check_declared_reducer()
    imported.cluster_by = log_scores.find_cluster_key(selected)
    for source in sorted(log_scores.sources, key=lambda item: item != selected):
        try:
            scores = log_scores.compute_scores(source)
            # A run has the gaps and the clusters of the selected metric, whichever one is gated.
            if epochs := log_scores.find_partly_reduced_samples(source, scores):
                predicate = f"have no score, and reducer {log_scores.reducer!r} leaves them out"
                gap = describe_samples(epochs, planned_count, predicate)
                if source == selected:
                    imported.gaps.append(gap)
                elif not imported.gaps:
                    raise RunIncompleteError(f"{gap}; select it with --metric")
            key = log_scores.find_cluster_key(source)
            if key not in (None, imported.cluster_by) and not options.cluster_by:
                raise InvalidRecordError(f"it has clusters; select it, or pass --cluster-by {key}")
        except (InvalidRecordError, RunIncompleteError) as error:
            if source == selected:
                raise
            imported.diagnostics.append(f"metric {source.metric!r} is not imported: {error}")
            continue
        imported.scores[source.metric] = {test_ids[name]: item for name, item in scores.items()}
        imported.scorer_options[source.metric] = log_scores.get_scorer_options(source)
        imported.graders[source.metric] = describe_implicit_grader(log, source.scorer)
        excluded = log_scores.list_excluded_epochs(source) if options.has_planned_repeats else ()
        for sample in excluded:
            execution = trials.get_epoch_execution(sample.epoch, sample)
            imported.omitted_scores.add((source.metric, test_ids[str(sample.id)], execution))
        if log_scores.has_unit_range(source):
            imported.unit_metrics.add(source.metric)
    imported.metric, imported.reducer = selected.metric, log_scores.reducer
    imported.offered_metrics = [source.metric for source in log_scores.sources]
    imported.epoch_count = log_scores.get_epoch_count()
    imported.diagnostics += log_scores.describe_irregular_samples()
    left_out = log_scores.find_missing_samples()
    imported.diagnostics += [
        describe_samples(item, planned_count, key) for key, item in left_out.items()
    ]
    imported.metadata = {
        "model": log.eval.model,
        "scorer": selected.scorer,
        "reducer": log_scores.reducer,
        "left_out_count": planned_count - len(samples) + sum(map(len, left_out.values())),
    }
    included = {str(item.id) for item in samples if not log_scores.is_excluded(item, selected)}
    imported.sample_counts = Counter(test_ids[name] for name in sorted(included))


def _declare_executions(
    imported: ImportedLog, log: EvalLog, options: ImportOptions, test_ids: dict[str, str]
) -> None:
    """Set `executions`, and add a null for each planned epoch whose test ID is known."""
    trials, planned_epochs = (
        LogTrials(log, options.worker_id),
        range(1, (log.eval.config.epochs or 1) + 1),
    )
    samples_by_test: dict[str, dict[int, EvalSample]] = {key: {} for key in test_ids.values()}
    for sample in log.samples or ():
        samples_by_test[test_ids[str(sample.id)]][sample.epoch] = sample
    # A log without scores has selected no reducer.
    reducer = imported.reducer or options.reducer or (log.eval.config.epochs_reducer or ["mean"])[0]
    for test_id, samples in samples_by_test.items():
        executions, absent_count = [trials.get_reduced_execution(reducer)], int(not samples)
        if reducer == "mean":
            epochs = [*samples, *(epoch for epoch in planned_epochs if epoch not in samples)]
            executions = [trials.get_epoch_execution(item, samples.get(item)) for item in epochs]
            absent_count = len(epochs) - len(samples)
        for scores in imported.scores.values() if absent_count else ():
            if test_id in scores or not samples:
                scores[test_id] = [*scores.get(test_id, ()), *[None] * absent_count]
        imported.executions[test_id] = executions
    if not imported.scores:
        imported.sample_counts = {key: len(item) for key, item in imported.executions.items()}


def _name_planned_samples(log: EvalLog) -> dict[str, str]:
    return _name_samples(log, map(str, log.eval.dataset.sample_ids or ()))


def _name_samples(log: EvalLog, sample_ids: Iterable[str]) -> dict[str, str]:
    return {name: shorten_name(f"{log.eval.task}/{name}") for name in sample_ids}


def _add_samples(imported: ImportedLog, log: EvalLog, options: ImportOptions) -> None:
    """Fill in the scores and tags of `imported`."""
    if not log.samples:
        raise InvalidRecordError("the log has no samples; run the task without --no-log-samples")
    samples = {str(sample.id): sample for sample in log.samples}
    test_ids = names = _name_samples(log, samples)
    if options.test_id != "name":
        identities = _identify_samples(log.eval.task, samples)
        test_ids = {name: test_id for name, (test_id, _) in identities.items()}
        imported.origins = dict(identities.values())
    else:
        for name, (_, origin) in _identify_samples(log.eval.task, samples).items():
            imported.origins[names[name]] = origin
            question = _describe_question(samples[name])
            if not _ALTERED_CONTENT.search(json.dumps(question, ensure_ascii=False)):
                content = hash_content(question)
                imported.content_hashes[names[name]] = (
                    content if options.is_run_test_id else frozenset([content, _DECLARED_NAME])
                )
    if any(sample.scores for sample in log.samples) or log.status != "success":
        _add_scores(imported, log, options, test_ids)
    else:
        imported.offered_metrics = list_declared_metrics(log)
    planned_names = _name_planned_samples(log) if options.test_id == "name" else {}
    _declare_executions(imported, log, options, planned_names | test_ids)
    assert imported.attempt is not None
    imported.identities = build_attempt_identities(log, imported.attempt, options.worker_id)
    imported.tag_fields = TagFields(
        {name: {"task": log.eval.task} for name in planned_names.values()}
        | {
            test_ids[name]: {get_tag_name(key): value for key, value in item.metadata.items()}
            | {"task": log.eval.task}
            for name, item in samples.items()
        },
        {"task", imported.cluster_by, *options.required_tags},
        _MIN_TAG_VALUE_LIMIT,
        keeps_unique_fields=True,
    )
    for name, sample in samples.items():
        imported.test_names[test_ids[name]] = names[name]
        if (sample_key := _build_sample_key(log, sample)) is not None:
            imported.test_ids_by_key[sample_key] = test_ids[name]


def import_log(
    source: Path | IO[bytes], log_format: Literal["eval", "json"], options: ImportOptions
) -> ImportedLog:
    """Return the scores of one log. Each sample is one test, whatever its epoch count."""
    log = _read_log(source, log_format)
    with mark_excluded_task(log.eval.task, options.where):
        return convert_log(log, options)


def _convert_header(log: EvalLog, options: ImportOptions) -> ImportedLog:
    task_id, sample_count = get_task_id(log), len(log.samples or ())
    is_success, has_scores = log.status == "success", any(x.scores for x in log.samples or ())
    return ImportedLog(
        worker_id=options.worker_id or f"{log.eval.task}/{task_id}",
        is_worker_named=options.worker_id is not None,
        kind="Inspect AI log",
        metric="",
        scores={},
        model=log.eval.model,
        settings=get_settings(log),
        scoring=get_scoring(log),
        replicate_keys=[seeds] if (seeds := get_seeds(log)) else [],
        manifest_keys=list(build_manifest_keys(task_id, log.eval.task, log.eval.task_args_passed)),
        task=log.eval.task,
        attempt=Attempt(
            task_id,
            frozenset(map(str, log.eval.dataset.sample_ids or ())),
            (get_start_milliseconds(log), is_success, sample_count, has_scores),
            frozenset(entry.log for entry in (log.eval.shards.ledger if log.eval.shards else ())),
        ),
    )


def convert_plan(header: EvalLog, metrics: list[str], options: ImportOptions) -> ImportedLog:
    """Return a null for each planned epoch of a task. Its tests are identified by name."""
    imported, names = _convert_header(header, options), _name_planned_samples(header)
    imported.metric, imported.scores = metrics[0], {metric: {} for metric in metrics}
    _declare_executions(imported, header, options, names)
    fields = {name: {"task": header.eval.task} for name in names.values()}
    imported.tag_fields = TagFields(fields, {"task"})
    return imported


def convert_log(log: EvalLog, options: ImportOptions) -> ImportedLog:
    """Return the scores of a log that has been read."""
    imported, sample_count = _convert_header(log, options), len(log.samples or ())
    is_success, planned_count = log.status == "success", _count_planned_samples(log)
    if not is_success or sample_count < planned_count:
        imported.gaps.append(
            f"the log has status {log.status!r} and {sample_count:,} of {planned_count:,} samples"
        )
    try:
        _add_samples(imported, log, options)
    except InvalidRecordError as error:
        if is_success:
            raise
        imported.error = error
    except RunIncompleteError as error:  # as for invalidated samples, which a retry replaces
        imported.error = error
    return imported
