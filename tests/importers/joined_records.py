"""The records of one worker's trials as one record, for tests of the scores alone."""

from collections import defaultdict

from forkline.records import Record


def join_trials(stored_records):
    """Return a record with a list of repeats for each test, in the order of `stored_records`."""
    first, *others = records = list(map(Record.from_stored, stored_records))
    if not others:
        return first
    assert {record.worker_id for record in records} == {first.worker_id}
    scores = defaultdict(lambda: defaultdict(list))
    for record in records:
        for test_id, value in record.scores.items():
            for metric, score in (value if isinstance(value, dict) else {"score": value}).items():
                scores[test_id][metric].append(score)
    return Record(first.worker_id, scores=scores, tags=first.tags, metadata=first.metadata)
