"""Output directories in the layout of lm-evaluation-harness, for any tasks and groups."""

import json
import math

DATE = "2026-01-02T03-04-05.678901"
NO_METRICS = "no metrics"  # as the value of a document


def compute_nanmean(values):
    numbers = [item for item in values if isinstance(item, int | float) and not math.isnan(item)]
    return sum(numbers) / len(numbers) if numbers else math.nan


def write_harness_output(
    directory, values_by_task, reported_scores=None, groups=None, has_shared_documents=False
):
    """Write each task's values of `acc` and the results file. Return the samples files."""
    directory.mkdir(exist_ok=True)
    paths = [directory / f"samples_{task}_{DATE}.jsonl" for task in values_by_task]
    for path, (task, values) in zip(paths, values_by_task.items(), strict=True):
        prefix = "" if has_shared_documents else task
        rows = [
            {"doc_id": index, "doc": {"question": f"{prefix} {index}"}, "resps": [task]}
            | ({"metrics": []} if value == NO_METRICS else {"metrics": ["acc"], "acc": value})
            for index, value in enumerate(values)
        ]
        path.write_text("".join(json.dumps(row | {"filter": "none"}) + "\n" for row in rows))
    scores = {task: compute_nanmean(values) for task, values in values_by_task.items()}
    scores |= reported_scores or {}
    document = {
        "results": {name: {"acc,none": score} for name, score in scores.items()},
        "group_subtasks": groups or {},
        "n-samples": {task: {"effective": len(item)} for task, item in values_by_task.items()},
    }
    (directory / f"results_{DATE}.json").write_text(json.dumps(document))
    return paths
