"""The models that graded the samples of an Inspect AI log.

A scorer that names no model gets the evaluated one, and neither its options nor the roles of the
log then show the grader. The events of a sample do, also after `inspect score --model`.
"""

import json
import random
from itertools import dropwhile

import inspect_ai.scorer
from inspect_ai.event import (
    Event,
    EventTreeSpan,
    ModelEvent,
    SpanBeginEvent,
    event_sequence,
    event_tree,
)
from inspect_ai.log import EvalLog, EvalSample

from forkline.importers.inspect.log_settings import get_model_settings

_BUILT_IN_GRADERS = "model_graded_qa", "model_graded_fact"
# A grader that a scorer calls for a fifth of the samples is missed in one of 1,000 logs.
_PROBED_SAMPLE_COUNT = 32


def select_probed_samples(log: EvalLog) -> list[EvalSample]:
    """Return the samples whose events are read. To read those of all would take too long.

    A custom scorer may call a model only for some samples, such as those without an exact match.
    """
    scored = [sample for sample in log.samples or () if sample.scores and not sample.error]
    names = {name.rpartition("/")[2] for sample in scored for name in sample.scores or ()}
    count = 0 if names.issubset(inspect_ai.scorer.__all__) else _PROBED_SAMPLE_COUNT
    others = scored[1:-1]
    return scored[:1] + random.Random(0).sample(others, min(count, len(others))) + scored[1:][-1:]


def select_scoring_events(events: list[Event]) -> list[Event]:
    """Return the events from the start of the first scorer. Those of a solver can be large."""
    return list(
        dropwhile(lambda x: not (isinstance(x, SpanBeginEvent) and x.type == "scorer"), events)
    )


def _find_called_models(log: EvalLog, scorer: str) -> set[str]:
    models = set[str]()
    for sample in select_probed_samples(log):
        spans = [node for node in event_tree(sample.events) if isinstance(node, EventTreeSpan)]
        for span in spans:  # The loop appends the descendants of each span.
            spans += [node for node in span.children if isinstance(node, EventTreeSpan)]
            if (span.type, span.name) == ("scorer", scorer):
                models.update(x.model for x in event_sequence([span]) if isinstance(x, ModelEvent))
    return models


def _has_default_grader(log: EvalLog, scorer: str) -> bool:
    """Return whether `scorer` is a built-in one for which the log names no grader."""
    for item in log.eval.scorers or ():
        if item.name == scorer and scorer.rpartition("/")[2] in _BUILT_IN_GRADERS:
            options = item.options or {}
            role = options.get("model_role", "grader")
            role = role.get("name") if isinstance(role, dict) else role
            return options.get("model") is None and role not in (log.eval.model_roles or {})
    return False


def describe_implicit_grader(log: EvalLog, scorer: str) -> list[object] | None:
    """Return the grader of `scorer`, or None unless it is or may be the evaluated model."""
    models = _find_called_models(log, scorer)
    if _has_default_grader(log, scorer):
        models = models or {log.eval.model}
    elif log.eval.model not in models or _is_named_grader(log, scorer):
        return None
    return [sorted(models), get_model_settings(log) if log.eval.model in models else None]


def _is_named_grader(log: EvalLog, scorer: str) -> bool:
    """Return whether a role or an option of `scorer` names the evaluated model.

    The log then records the grader, which does not receive the settings of the evaluation.
    """
    roles = (log.eval.model_roles or {}).values()
    names = [x.model for item in roles for x in (item if isinstance(item, list) else [item])]
    options = [item.options for item in log.eval.scorers or () if item.name == scorer]
    return log.eval.model in names or json.dumps(log.eval.model) in json.dumps(options, default=str)
