"""The checks that scores mean the same, whether they are in logs, tables or a run's records."""

from collections.abc import Collection, Hashable, Iterator, Mapping, Sequence

from forkline.errors import ConflictError
from forkline.importers.checks.consistency import check_consistency
from forkline.importers.checks.score_definition import DefinedScores, ImportSummary
from forkline.importers.checks.trial_counts import build_rerun_error
from forkline.importers.model.import_description import NAMES_ADDED_IN_VERSION_3, ScoreDefinition
from forkline.importers.model.import_options import ImportOptions, format_names, format_options
from forkline.importers.model.imported_log import ImportedLog
from forkline.records.record_layout import DEFAULT_METRIC

# Shards of one task may differ in the settings that choose their samples, and in their host.
_SHARD_SETTINGS = ("task_args.", "dataset.", "environment.")
# A task computes these from its arguments.
_DERIVED_SETTINGS = ("solver", "sandbox")


def _has_same_definition(first: DefinedScores, second: DefinedScores) -> bool:
    return first.metric == second.metric and first.definition == second.definition


def _register_holder(
    holders_by_key: dict[Hashable, tuple[DefinedScores, ...]],
    keys: Collection[Hashable],
    part: DefinedScores,
) -> list[DefinedScores]:
    """Keep the first holder of each key and definition. Return the earlier holders of `keys`."""
    updates: dict[tuple[DefinedScores, ...], tuple[DefinedScores, ...]] = {}
    for key in keys:
        if (holders := holders_by_key.get(key, ())) not in updates:
            is_known = any(_has_same_definition(holder, part) for holder in holders)
            updates[holders] = holders if is_known else (*holders, part)
        holders_by_key[key] = updates[holders]
    return [holder for holders in updates for holder in holders]


def _iterate_related_pairs(
    parts: Sequence[DefinedScores],
) -> Iterator[tuple[DefinedScores, DefinedScores, bool]]:
    """Pair each part with every other definition of its tests (True), and of its task (False).

    An unknown field matches any value, so agreement with one definition implies no other.
    """
    holders: dict[Hashable, tuple[DefinedScores, ...]] = {}  # by test ID, and by kind and task
    is_uniform = all(_has_same_definition(parts[0], part) for part in parts)
    for part in () if is_uniform else parts:
        task = part.definition.kind, part.definition.task
        related = dict.fromkeys(_register_holder(holders, [task], part), False)
        related |= dict.fromkeys(_register_holder(holders, part.test_ids, part), True)
        for first, has_shared_tests in related.items():
            if not _has_same_definition(first, part):
                yield first, part, has_shared_tests


def _check_reducers(first: DefinedScores, second: DefinedScores) -> None:
    a, b = first.definition, second.definition
    if a.reducer and b.reducer and a.reducer != b.reducer:
        raise ConflictError(
            f"{first.name} scores a sample by {a.reducer!r} and {second.name} by "
            f"{b.reducer!r}; choose one with --reducer or --filter"
        )
    if a.epoch_count and b.epoch_count and a.epoch_count != b.epoch_count:
        raise ConflictError(
            f"{first.name} scores a sample by {a.reducer!r} of {a.epoch_count} epochs and "
            f"{second.name} of {b.epoch_count}; run as many epochs, or pass --reducer mean"
        )
    for label in sorted(a.score_values.keys() & b.score_values.keys()):
        if a.score_values[label] != b.score_values[label]:
            raise ConflictError(
                f"{first.name} scores {label!r} as {a.score_values[label]} and {second.name} as "
                f"{b.score_values[label]}; pass the same --score-value"
            )


def _check_score_scales(first: DefinedScores, second: DefinedScores) -> None:
    names = {part.definition.score_scales.get(part.metric): part.name for part in (first, second)}
    if "percentages" in names and "points" in names:
        raise ConflictError(
            f"{names['percentages']} has percentages, which count as 0 to 1, and {names['points']} "
            "has numbers above 1; write all scores with a percent sign or all without"
        )


def _check_metrics(
    first: DefinedScores, second: DefinedScores, has_shared_tests: bool, is_pooled: bool
) -> None:
    a, b = first.definition, second.definition
    subject = f"{first.name} and {second.name}"
    remedy = f"pass --metric {DEFAULT_METRIC} if these are one metric"
    for part, other in (first, second), (second, first):
        is_unnamed = part.source_metric is None
        if is_unnamed and other.source_metric in part.definition.excluded_metrics:
            raise ConflictError(
                f"{other.name} has the metric {other.source_metric!r} and {part.name} another; "
                + remedy
            )
    if (name_a := first.source_metric) is None or (name_b := second.source_metric) is None:
        return
    is_other_choice = name_a in b.offered_metrics or name_b in a.offered_metrics
    # In a comparison, a metric without a name of its own stands for that of the other side.
    are_named = is_pooled or DEFAULT_METRIC not in (name_a, name_b)
    if name_a != name_b and (is_other_choice or (has_shared_tests and are_named)):
        raise ConflictError(f"{subject} have the metrics {name_a!r} and {name_b!r}; {remedy}")


def _list_differences(first: Mapping[str, str], second: Mapping[str, str]) -> list[str]:
    """Return the names whose hashes differ. An empty mapping is unknown, and matches any."""
    return sorted({name for name, _ in first.items() ^ second.items()}) if first and second else []


def _select_recorded_names(names: list[str], a: ScoreDefinition, b: ScoreDefinition) -> list[str]:
    """Return the `names` that the importers of both definitions record if the file has them."""
    older, newer = sorted((a.settings_version, b.settings_version))
    added_names = NAMES_ADDED_IN_VERSION_3.get(a.kind) if older < 3 <= newer else None
    return [name for name in names if not (added_names and added_names.fullmatch(name))]


def _have_different_graders(first: DefinedScores, second: DefinedScores) -> bool:
    """Return whether the evaluated models are graders, and differ."""
    a, b = first.definition, second.definition
    names = {first.source_metric, second.source_metric} - {None} or a.graders.keys() | b.graders
    if min(a.settings_version, b.settings_version) < 3 and a.scorer_options and b.scorer_options:
        # That version has no graders. With equal options of the scorer, its model graded too.
        is_self_graded = not names.isdisjoint(a.graders | b.graders)
        return is_self_graded and None not in (a.model, b.model) and a.model != b.model
    return any(a.graders[x] != b.graders[x] for x in a.graders.keys() & b.graders.keys() & names)


def _check_scoring(first: DefinedScores, second: DefinedScores, options: ImportOptions) -> None:
    a, b = first.definition, second.definition
    names = _list_differences(a.scoring, b.scoring)
    judges_a, judges_b = a.select_judge_settings(), b.select_judge_settings()
    # `scoring` is empty if the import waived it, or was by 0.4.0.
    if a.scoring and b.scoring and judges_a is not None and judges_b is not None:
        names += sorted({name for name, _ in judges_a.items() ^ judges_b.items()})
    names = _select_recorded_names(names, a, b)
    hashes = {
        part.definition.scorer_options.get(part.scorer_metric or "") for part in (first, second)
    }
    # Scorers that were declared to be one metric despite their names have different options.
    is_declared = options.declares_one_metric or None in (first.source_metric, second.source_metric)
    is_comparable = first.scorer_metric == second.scorer_metric or not is_declared
    if len(hashes - {None}) > 1 and is_comparable:
        names.append(f"the scorer's options for {first.scorer_metric!r}")
    if _have_different_graders(first, second):
        names.append("the grader (without --model-role grader=NAME, each model grades itself)")
    if names:
        raise ConflictError(
            f"{first.name} and {second.name} differ in {format_names(names)}, so equal responses "
            "may have different scores. Score both in the same way, or pass --allow-mixed-scoring "
            "if you know that the difference changes no score"
        )


def _check_settings(first: DefinedScores, second: DefinedScores, has_shared_tests: bool) -> None:
    a, b = first.definition, second.definition
    names = _select_recorded_names(_list_differences(a.settings, b.settings), a, b)
    if (a.settings_version == 1) != (b.settings_version == 1):
        names = [name for name in names if name in a.settings and name in b.settings]
    if not has_shared_tests:
        has_other_arguments = any(name.startswith("task_args.") for name in names)
        prefixes = _SHARD_SETTINGS + (_DERIVED_SETTINGS if has_other_arguments else ())
        names = [name for name in names if not name.startswith(prefixes)]
    if names:
        raise ConflictError(
            f"{first.name} and {second.name} have the same "
            f"{'tests' if has_shared_tests else 'task'}, but differ in {format_names(names)}. Use "
            "`forkline compare`, or pass --allow-mixed-models for the mean of both"
        )


def _check_same_task(first: DefinedScores, second: DefinedScores, options: ImportOptions) -> None:
    """Raise `ConflictError` unless two holders of one test have the same task."""
    a, b = first.definition, second.definition
    subject = f"{first.name} and {second.name} hold the same tests"
    is_declared = options.test_id or a.test_id or b.test_id
    are_known = all(item.task and item.is_task_certain for item in (a, b))
    if are_known and a.task != b.task and not is_declared:
        raise ConflictError(
            f"{subject}, in the tasks {a.task!r} and {b.task!r}. Pass --test-id name if each task "
            "has its own tests, or --test-id content if the tasks repeat one measurement"
        )


def _check_test_identities(parts: Sequence[DefinedScores], options: ImportOptions) -> None:
    """Raise `ConflictError` if one sample may have several test IDs."""
    first_by_task: dict[str, DefinedScores] = {}
    for part in parts:
        if task := (b := part.definition).task:
            first = first_by_task.setdefault(task.rpartition("/")[2].casefold(), part)
            a, subject = first.definition, f"{first.name} and {part.name} identify the samples"
            if (a.test_id == "name") != (b.test_id == "name"):
                raise ConflictError(
                    f"{subject} of task {task!r} by name and by content; use one --test-id for both"
                )
            if a.kind != b.kind and "content" not in (options.test_id, a.test_id, b.test_id):
                raise ConflictError(
                    f"{subject} of task {task!r} as different tools do, so a sample of both would "
                    "count twice; pass --test-id content if they have no sample in common"
                )


def _check_models_known(first: DefinedScores, second: DefinedScores) -> None:
    """Raise `ConflictError` if two jobs that share tests may be of different models."""
    a, b = first.definition, second.definition
    for part in (first, second) if a.job_hash and b.job_hash and a.job_hash != b.job_hash else ():
        if part.definition.is_model_required:
            raise ConflictError(
                f"{first.name} and {second.name} have the same tests, and {part.name} names no "
                "model. For two models, use `forkline compare`. For one, name each SWE-bench "
                "report MODEL.RUN_ID.json, or pass --allow-mixed-models"
            )


def _check_pairs(parts: Sequence[DefinedScores], options: ImportOptions, is_pooled: bool) -> None:
    for first, second, has_shared_tests in _iterate_related_pairs(parts):
        _check_reducers(first, second)
        _check_score_scales(first, second)
        if not options.declares_one_metric:
            _check_metrics(first, second, has_shared_tests, is_pooled)
        if has_shared_tests and is_pooled:
            _check_same_task(first, second, options)
        if not options.allow_mixed_scoring:
            _check_scoring(first, second, options)
        if is_pooled and not options.allow_mixed_models:
            _check_settings(first, second, has_shared_tests)
            if has_shared_tests and not options.has_planned_repeats:
                _check_models_known(first, second)
    _check_test_identities(parts, options)
    check_consistency(parts, options, is_pooled)


def check_compared_scores(parts: Sequence[DefinedScores], options: ImportOptions) -> None:
    """Raise `ConflictError` unless the `parts` of two sides define tests and scores alike."""
    _check_pairs(parts, options, is_pooled=False)


def check_worker_jobs(stored: ImportSummary, logs: Sequence[ImportedLog]) -> None:
    """Refuse a job without a start time that shares only some tests with its worker's stored job.

    One of the two may be a rerun of failures, which the method would average with the other.
    """
    job_hashes = {log.job_hash for log in logs}
    for definition, worker_id, test_ids, _ in stored.groups:
        if definition.job_hash is None or definition.job_hash in job_hashes:
            continue
        for log in logs:
            scores = log.selected_scores
            is_same_worker = log.job_hash and log.worker_id == worker_id
            if is_same_worker and scores.keys() != test_ids and not test_ids.isdisjoint(scores):
                raise ConflictError(
                    f"{log.file_name} repeats some tests of another job of worker {worker_id!r}, "
                    "and neither has a start time, so one may be a rerun of failures. Leave the "
                    "rerun out, or pass --repeats planned if no score chose these tests"
                )


def check_one_model(sources_by_model: Mapping[str | None, str], options: ImportOptions) -> None:
    """Raise `ConflictError` if there are several models, unless `options` allow that."""
    models = [f"{model!r} in {name}" for model, name in sources_by_model.items() if model]
    if len(models) > 1 and not options.allow_mixed_models:
        listed = format_names(models)
        raise ConflictError(
            f"the scores are of different models: {listed}. Use `forkline compare`, select the "
            "rows of a table with --where, or pass --allow-mixed-models for the mean of all"
        )


def check_pooled_scores(parts: Sequence[DefinedScores], options: ImportOptions) -> None:
    """Raise `ConflictError` unless `parts` measure one system in one way."""
    check_one_model({part.definition.model: part.name for part in parts}, options)
    _check_pairs(parts, options, is_pooled=True)
    required_tags = options.method_tags
    for part in parts:
        if part.revised_worker_id:
            raise ConflictError(
                f"{part.name}: worker {part.revised_worker_id!r} has two different scores of one "
                "attempt, as after an edit of its log or the retry of an invalidated sample, and a "
                "run keeps both; gate the logs, or submit them to a new run"
            )
        if names := [name for name in part.definition.omitted_tags if name in required_tags]:
            raise ConflictError(
                f"{part.name} was imported without its field {format_names(names)}; gate the "
                f"files, or submit them to a new run with {format_options('--tag-column', names)}"
            )
        if names := [name for name in part.definition.partial_tags if name in options.where]:
            raise ConflictError(
                f"{part.name} has tests without a score and without the field "
                f"{format_names(names)}, which may be in the slice; gate the files, which counts "
                "them as missing"
            )
        for name in {options.weight_by, options.stratify_by} & {*part.definition.partial_tags}:
            raise ConflictError(
                f"{part.name} has tests without a score and without the field {name}, so their "
                "weight is unknown; give every row that field"
            )
        if (counts := part.unequal_trial_counts) and not options.has_planned_repeats:
            raise build_rerun_error(f"{part.name} or other submissions", counts)
