"""What identifies the attempts of an Inspect AI log in every other file that holds them."""

import heapq
import re
from collections import defaultdict
from collections.abc import Mapping
from typing import Any

from inspect_ai.log import EvalLog

from forkline.importers.inspect.trials import LogTrials
from forkline.importers.model.identities import IdentityKind, IdentityScope
from forkline.importers.model.imported_log import Attempt

_TRIAL_DIGEST_COUNT = 16  # All attempts of a log have one prefix, and a retry keeps most of them.
# A merged log names its shards only by their files, whose names have their task IDs by default.
_TASK_ID = re.compile(r"(?<![A-Za-z0-9])[A-Za-z0-9]{22}(?![A-Za-z0-9])")


def _list_scores(log: EvalLog) -> dict[str, list[tuple[str, int, object]]]:
    """Return what each scorer says of each sample epoch."""
    scores: dict[str, list[tuple[str, int, object]]] = defaultdict(list)
    for sample in sorted(log.samples or (), key=lambda item: (str(item.id), item.epoch)):
        for scorer, score in (sample.scores or {}).items():
            value = None if sample.invalidation else [score.value, score.reason == "excluded"]
            scores[scorer].append((str(sample.id), sample.epoch, value))
    return scores


def build_attempt_identities(
    log: EvalLog, attempt: Attempt, worker_id: str | None
) -> dict[IdentityScope, Mapping[Any, object]]:
    """Return the trial of each sample epoch, the holder of each shard, and the log's scores."""
    prefix, version = LogTrials(log, worker_id).prefix, (attempt.task_id, *attempt.rank)
    uuids = [sample.uuid for sample in log.samples or () if sample.uuid]
    lowest_uuids = heapq.nsmallest(_TRIAL_DIGEST_COUNT, uuids)
    holder = prefix if log.eval.shards else None
    task_ids = [attempt.task_id]
    if log.eval.shards:  # Its task ID follows from its name, so other evaluations can have it too.
        task_ids = [item for name in attempt.merged_file_names for item in _TASK_ID.findall(name)]
    return {
        IdentityScope(IdentityKind.TRIAL): {(attempt.task_id, x): prefix for x in lowest_uuids},
        # Records have few of the samples, so these may miss one shard among many.
        IdentityScope(IdentityKind.MERGED_SAMPLE): dict.fromkeys(uuids, holder),
        IdentityScope(IdentityKind.SHARD): dict.fromkeys(task_ids, holder),
        IdentityScope(IdentityKind.SCORES): {
            (*version, *sorted(attempt.sample_ids), scorer): scores
            for scorer, scores in _list_scores(log).items()
        },
    }
