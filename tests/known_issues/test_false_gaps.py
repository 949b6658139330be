"""Gates take some complete inputs for incomplete ones."""

import random

import forkline
from forkline.importers import FileSet
from tests.cli.test_ordinary_refusals import create_run_with_late_record
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record


@xfail_with_trigger("a table does not mark late records as those of their run")
def test_export_is_complete_beside_its_late_records(cluster, run_on_cluster, run_id, has_trigger):
    with forkline.Client(cluster.urls) as client:
        create_run_with_late_record(client, run_id)
    sealed, late = (f"{name}.{'csv' if has_trigger else 'jsonl'}" for name in ("sealed", "late"))
    run_on_cluster("runs", "export", run_id, "-o", sealed)
    run_on_cluster("runs", "export", run_id, "--late", "-o", late)
    with FileSet([sealed, late]) as files:
        assert len(list(files.iterate_records())) == 20
        assert_correct(not files.gaps, files.gaps)


@xfail_with_trigger("a list that is shorter than another of its record counts as omitted attempts")
def test_attempts_from_a_work_queue_are_not_missing(has_trigger):
    rng, records = random.Random(0), [build_record(index, {}) for index in range(8)]
    for test in range(200):
        for record in (rng.choices if has_trigger else rng.sample)(records, k=3):
            record["scores"].setdefault(f"t{test}", []).append(rng.random() < 0.7)
    missing = forkline.pool(records).missing_scores
    assert_correct(missing is None, missing)
