"""The scores of an Inspect AI log, reduced and checked as the log reports them."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace

from inspect_ai.log import EvalLog, EvalMetric, EvalSample, EvalScore
from inspect_ai.scorer import CORRECT, INCORRECT, NOANSWER, PARTIAL, Score, ScoreReducer
from inspect_ai.scorer._reducer import create_reducers  # No public function parses a logged name.

from forkline.errors import InvalidRecordError
from forkline.importers.model.import_options import ImportOptions, format_names, select_choice
from forkline.importers.model.imported_log import (
    RepeatsByTest,
    check_reported_score,
    compute_mean,
    convert_score,
    describe_samples,
    has_own_scale,
    is_same_score,
    is_skipped,
    list_present_scores,
)

_GRADES = {CORRECT: 1.0, PARTIAL: 0.5, INCORRECT: 0.0, NOANSWER: 0.0}
# Metrics that describe the spread of a score, not its level.
_SPREAD_METRIC = re.compile(r"(.*[/_])?(stderr|std|var|ci|ci_wilson)\d*")
_SCALAR_METRIC = re.compile(r"(inspect_ai/)?(accuracy|mean|stderr|bootstrap_stderr|std|var)")
_PASS_REDUCER = re.compile(r"(pass_at|pass_k|at_least)_\d+")
_UNBIASED_REDUCER = re.compile(r"mean|(pass_at|pass_k)_\d+")
_ORDER_REDUCERS = frozenset(("mean", "median", "mode", "majority", "max", "min"))


@dataclass(frozen=True)
class ScoreSource:
    """Where the values of one metric are in a sample's scores."""

    metric: str
    scorer: str
    key: str | None  # if the scorer's values are objects

    def get_value(self, score: Score | None) -> object:
        """Return the value in `score`, or None if it has none."""
        value = None if score is None else score.value
        return value.get(self.key or "") if isinstance(value, Mapping) else value


def _get_score(sample: EvalSample, scorer: str) -> Score | None:
    return (sample.scores or {}).get(scorer)


def _find_sources(samples: list[EvalSample]) -> list[ScoreSource]:
    """Return each scorer, or each key of its values. A name that is ambiguous is qualified."""
    keys_by_scorer: dict[str, set[str]] = defaultdict(set)
    for sample in samples:
        for scorer, score in (sample.scores or {}).items():
            keys_by_scorer[scorer].update(score.value if isinstance(score.value, Mapping) else ())
    return _name_sources(keys_by_scorer)


def _find_declared_keys(metrics: object) -> set[str] | None:
    """Return the keys that a scorer's `metrics` read: none of a scalar, and None if unknown."""
    keys, is_scalar = set[str](), False
    for item in metrics if isinstance(metrics, list) else [metrics]:
        if isinstance(item, dict) and isinstance(name := item.get("name"), str):
            is_scalar |= bool(_SCALAR_METRIC.fullmatch(name))
        elif isinstance(item, dict):
            keys.update(item)
    is_known = not any("*" in key for key in keys) if keys else is_scalar
    return keys if is_known else None


def list_declared_metrics(log: EvalLog) -> list[str]:
    """Return the metrics that `log` would have with scores. The list is empty if it is unknown."""
    scorers = log.eval.model_dump(include={"scorers"})["scorers"] or ()
    keys_by_scorer = {item["name"]: _find_declared_keys(item["metrics"]) for item in scorers}
    if list(keys_by_scorer.values()) == [None]:
        return []
    sources = _name_sources({name: keys or set() for name, keys in keys_by_scorer.items()})
    return [source.metric for source in sources]


def _name_sources(keys_by_scorer: Mapping[str, set[str]]) -> list[ScoreSource]:
    pairs: list[tuple[str, str | None]] = []
    for scorer, keys in sorted(keys_by_scorer.items()):
        pairs += [(scorer, key) for key in sorted(keys)] or [(scorer, None)]
    counts = Counter(key or scorer for scorer, key in pairs)
    return [
        ScoreSource(f"{scorer}/{key}" if key and counts[key] > 1 else key or scorer, scorer, key)
        for scorer, key in pairs
    ]


def _create_reducer(name: str) -> ScoreReducer:
    try:
        return create_reducers(name)[0]
    except (LookupError, TypeError, ValueError):
        raise InvalidRecordError(
            f"the log has no results of reducer {name!r}, and Inspect AI does not define it; "
            "choose another with --reducer, such as mean",
            field="reducer",
        ) from None


class LogScores:
    """Computes each metric of one log by sample ID.

    The log's stored reductions take precedence over its epochs, because the log does not hold the
    parameters or code of its reducer. Epochs are kept as repeats if their mean is the reduction.
    """

    def __init__(self, log: EvalLog, options: ImportOptions, is_truncated: bool) -> None:
        self._log, self._options, self._samples = log, options, log.samples or []
        self._is_truncated = is_truncated or any(item.invalidation for item in self._samples)
        # Only the reported score can confirm a built-in grade beside the caller's own labels.
        self._has_own_scale = has_own_scale(options.score_values) and (
            options.ignore_reported_score or not log.results
        )
        self._results: list[EvalScore] = log.results.scores if log.results else []
        names = list(dict.fromkeys(item.reducer for item in self._results if item.reducer))
        self._declared_reducers = names or log.eval.config.epochs_reducer or ["mean"]
        self.sources = _find_sources(self._samples)
        self.selected = self._select_source()
        self.reducer = options.reducer or self._select_reducer()

    def compute_scores(self, source: ScoreSource) -> RepeatsByTest:
        """Return the scores by sample ID, after checking them against the reported score."""
        epochs: RepeatsByTest = defaultdict(list)
        excluded = set(map(id, self.list_excluded_epochs(source)))
        for sample in self._samples:
            if self._is_missing(sample, source) or id(sample) in excluded:
                epochs[str(sample.id)].append(None)
            else:
                epochs[str(sample.id)] += self._convert_value(self._get_value(sample, source))
        scores = self._reduce_epochs(source, epochs)
        values = [self._get_value(sample, source) for sample in self._samples]
        labels = sorted({str(value) for value in values if self._is_unknown_label(value)})
        has_number = any(self._convert_value(value, unknown=math.nan) for value in values)
        if labels and (self._has_own_scale or not (has_number or any(map(any, scores.values())))):
            raise InvalidRecordError(
                f"the scores are labels with no numeric meaning: {format_names(labels)}; "
                "give each a number with --score-value LABEL=NUMBER"
            )
        if not any(map(list_present_scores, scores.values())):
            return scores
        has_text = any(isinstance(value, str) for value in values)
        remedy = "give each label its number with --score-value LABEL=NUMBER, or "
        for subject, mean, reported_score in self._pair_reported_scores(source, scores):
            check_reported_score(
                mean,
                reported_score,
                f"the log's {subject}",
                self._options,
                is_truncated=self._is_truncated,
                remedy=remedy if has_text else "",
            )
        return scores

    def check_declared_reducer(self) -> None:
        """If the log has no score for `reducer`, check the selected metric under its own."""
        if self.reducer not in self._declared_reducers and not self._options.ignore_reported_score:
            options = replace(self._options, reducer=self._declared_reducers[0])
            LogScores(self._log, options, self._is_truncated).compute_scores(self.selected)

    def has_unit_range(self, source: ScoreSource) -> bool:
        """Return whether the type of the scores, or the reducer, confines them to [0, 1]."""
        if _PASS_REDUCER.fullmatch(self.reducer):
            return True
        return self.reducer in _ORDER_REDUCERS and all(
            0 <= number <= 1 if item in _GRADES else number in (0, 1)
            for value in (self._get_value(sample, source) for sample in self._samples)
            for item in (value if isinstance(value, list) else [value])
            for number in self._convert_value(item)
        )

    def get_epoch_count(self) -> int | None:
        """Return the number of epochs, unless the expected score is the same for any number."""
        is_unbiased = _UNBIASED_REDUCER.fullmatch(self.reducer)
        return None if is_unbiased else self._log.eval.config.epochs or 1

    def get_scorer_options(self, source: ScoreSource) -> list[object]:
        """Return the arguments of the scorer of `source`, and its grader model."""
        roles = self._log.eval.model_dump(include={"model_roles"})["model_roles"] or {}
        graders = grader if isinstance(grader := roles.get("grader", []), list) else [grader]
        scorers = [item for item in self._log.eval.scorers or () if item.name == source.scorer]
        options = [item.params for item in self._results if item.scorer == source.scorer]
        options += [item.options or {} for item in scorers]
        return [next(iter(options), {}), [item["model"] for item in graders]]

    def find_cluster_key(self, source: ScoreSource) -> str | None:
        """Return the metadata key by which the task clusters its standard error, if it does."""
        parameters = [
            metric.params
            for result in self._results
            if result.scorer == source.scorer
            and (source.key is None or result.name in (result.scorer, source.key))
            for metric in result.metrics.values()
            if metric.params.get("key") in (None, source.key)
        ]
        if not parameters:  # A failed log has only the definitions.
            definitions = self._log.eval.model_dump(include={"scorers", "metrics"})
            parameters = [definitions["metrics"] or definitions["scorers"]]
        keys = set(find_cluster_keys(parameters))
        if len(keys) > 1:
            return self._options.cluster_by or select_choice("cluster_by", None, keys)
        return next(iter(keys), None)

    def find_missing_samples(self) -> dict[str, list[str]]:
        """Return the sample epochs that lack the selected score, by a description of the cause."""
        names_by_cause: dict[str, list[str]] = defaultdict(list)
        for sample in self._samples:
            if self._is_missing(sample, self.selected):
                cause = "errored" if sample.error else "have no score"
                cause = "were invalidated" if sample.invalidation else cause
                names_by_cause[f"{cause} and count as missing"].append(_format_sample(sample))
        is_planned = self._options.has_planned_repeats
        for sample in () if is_planned else self.list_excluded_epochs(self.selected):
            cause = "were excluded in some epochs, which count as missing without --repeats planned"
            names_by_cause[cause].append(_format_sample(sample))
        return names_by_cause

    def find_partly_reduced_samples(self, source: ScoreSource, scores: RepeatsByTest) -> list[str]:
        """Return the missing epochs that no null in the `scores` of `source` stands for."""
        return [
            _format_sample(sample)
            for sample in self._samples
            if self._is_missing(sample, source) and None not in scores.get(str(sample.id), ())
        ]

    def describe_irregular_samples(self) -> list[str]:
        """Describe the samples that count although they errored or have no number."""
        names_by_cause: dict[str, list[str]] = defaultdict(list)
        for sample in self._samples:
            value = self._get_value(sample, self.selected)
            if self._is_unknown_label(value):
                cause = "have a label with no numeric meaning, and count as they do in the log"
                names_by_cause[cause].append(_format_sample(sample))
            elif sample.error and self._convert_value(value):
                cause = "errored but were scored, and are included"
                names_by_cause[cause].append(_format_sample(sample))
        total_count = len(self._samples)
        return [describe_samples(item, total_count, key) for key, item in names_by_cause.items()]

    def is_excluded(self, sample: EvalSample, source: ScoreSource) -> bool:
        """Return whether the log or the caller declares that `source` does not apply."""
        score = _get_score(sample, source.scorer)
        if score is None or sample.invalidation is not None:
            return False
        value, score_values = source.get_value(score), self._options.score_values
        items = value if isinstance(value, list) and value else [value]
        is_declared = all(is_skipped(item, score_values) for item in items)
        return is_declared or (score.reason == "excluded" and not self._convert_value(value))

    def list_excluded_epochs(self, source: ScoreSource) -> list[EvalSample]:
        """Return the excluded trials of the samples to which `source` applies in another epoch.

        Their scores may have decided the exclusion, so they are nulls. With planned repeats, the
        records omit these nulls, which keep the position of each epoch in its sample's list.
        """
        if self.reducer != "mean":
            return []
        included = {item.id for item in self._samples if not self.is_excluded(item, source)}
        return [x for x in self._samples if x.id in included and self.is_excluded(x, source)]

    def _is_missing(self, sample: EvalSample, source: ScoreSource) -> bool:
        """Return whether `sample` errored, was invalidated or has no number for `source`."""
        has_number = self._convert_value(self._get_value(sample, source))
        return sample.invalidation is not None or not (
            has_number or self.is_excluded(sample, source)
        )

    def _select_source(self) -> ScoreSource:
        options, headline, sources = self._options, self._log.eval.headline_metric, self.sources
        names = [item.metric for item in sources]
        if (metric := options.get_requested_metric(names)) is not None:
            sources = [item for item in sources if metric in (item.metric, item.key)] or [
                item for item in sources if self._reports_metric(item, metric)
            ]
            if not sources:
                select_choice("metric", metric, names)
        elif headline and not (options.scorer or options.score_key):
            sources = [
                item
                for item in sources
                if headline.scorer in (None, item.scorer)
                and headline.score in (None, item.scorer, item.key)
            ] or sources
        scorer = select_choice("scorer", options.scorer, {item.scorer for item in sources})
        sources_by_key = {item.key: item for item in sources if item.scorer == scorer}
        if None in sources_by_key:
            if options.score_key is not None:
                raise InvalidRecordError(
                    f"--score-key {options.score_key!r} does not apply: the values of scorer "
                    f"{scorer!r} are not objects",
                    field="score_key",
                )
            return sources_by_key[None]
        keys = list(map(str, sources_by_key))
        return sources_by_key[select_choice("score_key", options.score_key, keys)]

    def _reports_metric(self, source: ScoreSource, name: str) -> bool:
        return name == source.scorer or any(
            result.scorer == source.scorer and name in result.metrics for result in self._results
        )

    def _select_reducer(self) -> str:
        headline = self._log.eval.headline_metric
        name = headline.reducer if headline else None
        return select_choice("reducer", name, self._declared_reducers)

    def _get_value(self, sample: EvalSample, source: ScoreSource) -> object:
        return source.get_value(_get_score(sample, source.scorer))

    def _is_unknown_label(self, value: object) -> bool:
        return isinstance(value, str) and self._convert_scalar(value) is None

    def _convert_scalar(self, value: object) -> float | None:
        number = convert_score(value, self._options.score_values)
        if number is None and isinstance(value, str) and not self._has_own_scale:
            return _GRADES.get(value, convert_score(value, {}))
        return number

    def _convert_value(self, value: object, unknown: float = 0.0) -> list[float]:
        """Return the number of a value, if any. Inspect AI counts an unknown label as 0.

        The number of a list is its mean, because its elements are no attempts.
        """
        numbers = [
            unknown if (number := self._convert_scalar(item)) is None else number
            for item in (value if isinstance(value, list) else [value])
            if not is_skipped(item, self._options.score_values)
        ]
        mean = sum(numbers) / len(numbers) if numbers else math.nan
        return [] if math.isnan(mean) else [mean]

    def _has_reducer(self, name: str | None) -> bool:
        # The name is absent from the results of the default reducer, and of older releases.
        return (name or self._declared_reducers[0]) == self.reducer

    def _get_stored_reductions(self, source: ScoreSource) -> dict[str, list[float]] | None:
        """Return the log's reduced scores, unless the options or later edits outdate them."""
        if self._options.score_values or any(
            sample.invalidation or ((score := _get_score(sample, source.scorer)) and score.history)
            for sample in self._samples
        ):
            return None
        for reduction in self._log.reductions or ():
            if reduction.scorer == source.scorer and self._has_reducer(reduction.reducer):
                return {
                    str(item.sample_id): self._convert_value(source.get_value(item))
                    for item in reduction.samples
                }
        return None

    def _reduce_epochs(self, source: ScoreSource, epochs: RepeatsByTest) -> RepeatsByTest:
        scores = {name: numbers for name, numbers in epochs.items() if numbers}
        if (reductions := self._get_stored_reductions(source)) is None:
            if self.reducer == "mean":
                return scores
            reduce = _create_reducer(self.reducer)
            reductions = {
                name: self._convert_value(reduce([Score(value=item) for item in numbers]).value)
                for name, repeats in scores.items()
                if (numbers := list_present_scores(repeats))
            }
        for name, repeats in list(scores.items()):
            if not (reduced := reductions.get(name)):
                scores[name] = [None] * (len(repeats) if self.reducer == "mean" else 1)
            elif self.reducer != "mean":
                scores[name] = list(reduced)
            elif not is_same_score(compute_mean([repeats]), reduced[0]):
                # The task converts its values in its own way, so each epoch stands for their mean.
                has_number = bool(list_present_scores(repeats))
                scores[name] = [
                    None if item is None and has_number else reduced[0] for item in repeats
                ]
        return scores

    def _list_reported_metrics(self, source: ScoreSource) -> list[EvalMetric]:
        """Return the metrics that the log computed from the values of `source`, or may have."""
        pairs = [
            (result.name, metric)
            for result in self._results
            if result.scorer == source.scorer and self._has_reducer(result.reducer)
            for metric in result.metrics.values()
        ]
        # `aggregate(key=...)` reports one key of the values under the scorer's name.
        own_metrics = [
            metric
            for name, metric in pairs
            if source.key in (None, name, metric.params.get("key"), metric.name)
        ]
        # A custom metric gets the whole object, so the log does not say which key it reads.
        custom_metrics = [
            metric for name, metric in pairs if name == source.scorer and "key" not in metric.params
        ]
        if source == self.selected:
            headline = self._log.eval.headline_metric
            expected_name = self._options.metric or (headline and headline.metric)
            for metrics in (own_metrics, custom_metrics):
                if named := [
                    item
                    for item in metrics
                    if expected_name in (item.name, item.name.rpartition("/")[2])
                ]:
                    return named
        return _remove_spreads(own_metrics) or _remove_spreads(custom_metrics)

    def _pair_reported_scores(
        self, source: ScoreSource, scores: RepeatsByTest
    ) -> Iterator[tuple[str, float, float]]:
        """Yield the name of the headline metric, the mean that it should equal, and its value."""
        if not (metrics := self._list_reported_metrics(source)):
            return
        first, mean = metrics[0], compute_mean(scores.values())
        # A metric function that returns an object has one entry for each of its keys.
        entries = {
            item.name: item.value
            for item in metrics
            if item is first or ((first.group or first.params) and _is_same_call(item, first))
        }
        if (key := first.params.get("group_key")) is None:
            name = min(entries, key=lambda name: abs(entries[name] - mean))
            yield name, mean, entries[name]
        elif (name := first.params.get("all_label", "all")) in entries:
            yield f"score of all {key} groups", mean, entries[name]
        else:
            template = first.params.get("name_template", "{group_name}")
            groups: dict[str, RepeatsByTest] = defaultdict(dict)
            for sample in self._samples:
                if list_present_scores(repeats := scores.get(str(sample.id), [])):
                    name = template.replace("{group_name}", str(sample.metadata.get(key)))
                    groups[name][str(sample.id)] = repeats
            for name in groups.keys() & entries.keys():
                yield f"score of group {name!r}", compute_mean(groups[name].values()), entries[name]


def _remove_spreads(metrics: list[EvalMetric]) -> list[EvalMetric]:
    return [item for item in metrics if not _SPREAD_METRIC.fullmatch(_get_function_name(item))]


def _is_same_call(first: EvalMetric, second: EvalMetric) -> bool:
    return (first.group, first.params) == (second.group, second.params)


def _get_function_name(metric: EvalMetric) -> str:
    """Return the name of the function that computed `metric`, inside `grouped` or `aggregate`."""
    inner = metric.params.get("metric") or metric.params.get("agg")
    if isinstance(inner, Mapping):
        inner = inner.get("name")
    return str(inner or metric.group or metric.name)


def get_tag_name(field: str) -> str:
    """Return the tag of a field of a sample's metadata. The tag `task` names the log's task."""
    return "metadata.task" if field == "task" else field


def find_cluster_keys(value: object) -> Iterator[str]:
    """Yield the tag of each `cluster` argument in nested metric definitions or parameters."""
    if isinstance(value, Mapping):
        if isinstance(key := value.get("cluster"), str):
            yield get_tag_name(key)
        value = list(value.values())
    for item in value if isinstance(value, list) else ():
        yield from find_cluster_keys(item)


def _format_sample(sample: EvalSample) -> str:
    return f"{sample.id!r} (epoch {sample.epoch})"
