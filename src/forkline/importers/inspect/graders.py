"""The models that graded the samples of an Inspect AI log.

A scorer that names no model gets the evaluated one, and neither its options nor the roles of the
log then show the grader. The events of a sample do, also after `inspect score --model`.
"""

import json
import random
from itertools import dropwhile

from inspect_ai.event import (
    Event,
    EventTreeSpan,
    ModelEvent,
    SpanBeginEvent,
    SpanEndEvent,
    event_sequence,
    event_tree,
)
from inspect_ai.log import EvalLog, EvalSample

from forkline.importers.inspect.log_settings import get_model_settings, is_grader_role

_BUILT_IN_GRADERS = "model_graded_qa", "model_graded_fact"
# A grader that a scorer calls for a fifth of the samples is missed in one of 1,000 logs.
_PROBED_SAMPLE_COUNT = 32


def select_probed_samples(log: EvalLog) -> list[EvalSample]:
    """Return the samples whose events are read. To read those of all would take too long.

    A scorer may call a model only for some samples, such as those without an exact match. Its name
    does not show that, because a custom scorer can have the name of a built-in one.
    """
    scored = [sample for sample in log.samples or () if sample.scores and not sample.error]
    others = scored[1:-1]
    drawn = random.Random(0).sample(others, min(_PROBED_SAMPLE_COUNT, len(others)))
    return scored[:1] + drawn + scored[1:][-1:]


def select_scoring_events(events: list[Event]) -> list[Event]:
    """Return the events from the start of the first scorer. Those of a solver can be large."""
    kept = list(
        dropwhile(lambda x: not (isinstance(x, SpanBeginEvent) and x.type == "scorer"), events)
    )
    # `event_tree` prints a warning for the end of each span whose begin is absent.
    span_ids = {x.id for x in kept if isinstance(x, SpanBeginEvent)}
    return [x for x in kept if not isinstance(x, SpanEndEvent) or x.id in span_ids]


def _find_called_models(log: EvalLog, scorer: str) -> set[tuple[str, str | None]]:
    """Return each model that `scorer` called, with its role if the log assigns that role."""
    calls, roles = list[ModelEvent](), log.eval.model_roles or {}
    for sample in select_probed_samples(log):
        spans = [node for node in event_tree(sample.events) if isinstance(node, EventTreeSpan)]
        for span in spans:  # The loop appends the descendants of each span.
            spans += [node for node in span.children if isinstance(node, EventTreeSpan)]
            if (span.type, span.name) == ("scorer", scorer):
                calls += (x for x in event_sequence([span]) if isinstance(x, ModelEvent))
    return {(call.model, call.role if call.role in roles else None) for call in calls}


def _has_default_grader(log: EvalLog, value: object) -> bool:
    """Return whether `value` is or holds a built-in scorer for which the log names no grader.

    The options of `cascade` and `multi_scorer` hold their scorers, each with `name` and `params`.
    """
    if not isinstance(value, dict):
        return isinstance(value, list) and any(_has_default_grader(log, x) for x in value)
    name, options = str(value.get("name")), value.get("params")
    if not (name.rpartition("/")[2] in _BUILT_IN_GRADERS and isinstance(options, dict)):
        return _has_default_grader(log, list(value.values()))
    role = options.get("model_role", "grader")
    role = role.get("name") if isinstance(role, dict) else role
    return options.get("model") is None and role not in (log.eval.model_roles or {})


def describe_implicit_grader(log: EvalLog, scorer: str) -> list[object] | None:
    """Return the grader of `scorer`, or None if the scoring of the log records it.

    The scoring has the options of the scorer and the roles that grade. A model that either names
    does not receive the settings of the evaluation.
    """
    calls, own_model = _find_called_models(log, scorer), log.eval.model
    models = {model for model, _ in calls}
    options = [item.options or {} for item in log.eval.scorers or () if item.name == scorer]
    if _has_default_grader(log, [{"name": scorer, "params": item} for item in options]):
        models = models or {own_model}
        return [sorted(models), get_model_settings(log) if own_model in models else None]
    if (own_model, None) in calls and json.dumps(own_model) not in json.dumps(options, default=str):
        return [sorted(models), get_model_settings(log)]
    has_other_role = any(role and not is_grader_role(role) for _, role in calls)
    return [sorted(models), None] if has_other_role else None
