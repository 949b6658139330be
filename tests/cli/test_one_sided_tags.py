"""`compare` shows the slices of a tag that only one run has, and decides them only on request."""

import json
from pathlib import Path

from tests.pooling.scores.score_builders import build_record, name_scores


def test_every_changed_slice_of_an_untagged_baseline_is_shown(run_command):
    tags = name_scores([{"repo": str(index % 12)} for index in range(600)])
    Path("a.json").write_text(json.dumps(build_record(0, name_scores([0] * 600), tags=tags)))
    Path("b.json").write_text(json.dumps(build_record(0, name_scores([1] * 600))))
    command = ["compare", "a.json", "b.json"]

    rows = [line for line in run_command(*command).stdout.splitlines() if "repo=" in line]
    assert ["inconclusive: the runs disagree" in row for row in rows] == [True] * 12
    for options, verdict in ([], "inconclusive"), (["--allow-different-tests"], "b_higher"):
        document = json.loads(run_command(*command, "--json", *options).stdout)
        assert {item["verdict"] for item in document["slices"]} == {verdict}
