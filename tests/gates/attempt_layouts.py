"""Random attempts at a suite, and the ways in which workers can split them into records."""

import os

SEEDS = range(int(os.environ.get("FORKLINE_PROPERTY_SEEDS", "16")))
SHARD_COUNT = 12


def draw_attempts(rng, test_count, trial_count, pass_rate):
    """Return each test's scores by the index of their trial."""
    return {
        f"t{test}": {trial: int(rng.random() < pass_rate) for trial in range(trial_count)}
        for test in range(test_count)
    }


def drop_attempts(rng, attempts, score, share):
    """Drop `share` of the attempts that have `score`. Every test keeps one."""
    return {
        test: {n: x for n, x in trials.items() if x != score or rng.random() >= share}
        or {0: trials[0]}
        for test, trials in attempts.items()
    }


def group_attempts(attempts, identify_record):
    """Return a record for each worker ID and trial that `identify_record` gives."""
    records = {}
    for index, (test, trials) in enumerate(attempts.items()):
        for trial_index, score in trials.items():
            worker_id, trial = key = identify_record(index, trial_index)
            fields = {"worker_id": worker_id, "scores": {}} | ({"trial": trial} if trial else {})
            scores = records.setdefault(key, fields)["scores"]
            scores[test] = score if trial else [*scores.get(test, []), score]
    return list(records.values())


def convert_to_mean(record):
    """Return `record` with the mean of all its attempts in place of its scores."""
    fields = {name: value for name, value in record.items() if name not in ("scores", "tags")}
    scores = record["scores"]
    values = [x for item in scores.values() for x in (item if isinstance(item, list) else [item])]
    count, smoothed_rate = len(values), (sum(values) + 0.5) / (len(values) + 1)
    precision = count / (smoothed_rate * (1 - smoothed_rate))
    fields |= {"estimate": sum(values) / count, "precision": precision, "sample_count": count}
    return fields | {"evidence": {"test_case": list(scores)}}


# The worker ID and the trial of an attempt, from the indexes of its test and its trial.
SCORE_LAYOUTS = {
    "lists in one record": lambda test, _: ("w", None),
    "lists in shards": lambda test, _: (f"w{test % SHARD_COUNT}", None),
    "lists by test": lambda test, _: (f"w{test}", None),
    "trials of one worker": lambda _, trial: ("w", f"s{trial}"),
    "trials by worker": lambda _, trial: (f"w{trial}", f"s{trial}"),
    "trials in shards": lambda test, trial: (f"w{test % SHARD_COUNT}", f"s{trial}"),
    "trials by test": lambda test, trial: (f"w{test}", f"s{trial}"),
    "trials by attempt": lambda test, trial: (f"w{test}-{trial}", f"s{trial}"),
    "own trials by test": lambda test, trial: (f"w{test}", f"s{test}-{trial}"),
    "own trials by attempt": lambda test, trial: (f"w{test}-{trial}", f"s{test}-{trial}"),
}
LAYOUTS = [*SCORE_LAYOUTS, *(f"means of {name}" for name in SCORE_LAYOUTS)]


def build_layout(attempts, layout):
    """Return the records of `attempts` in one of `LAYOUTS`."""
    records = group_attempts(attempts, SCORE_LAYOUTS[layout.removeprefix("means of ")])
    return list(map(convert_to_mean, records)) if layout.startswith("means of ") else records
