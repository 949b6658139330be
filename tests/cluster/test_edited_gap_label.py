"""A node's verdict follows the current labels of the runs."""

import forkline
from forkline.schema import GAP_LABEL
from tests.cli.test_gate_rule import BETTER, WORSE
from tests.cli.test_interrupted_restore import create_run


def test_gap_label_withholds_the_verdict_until_it_is_removed(cluster):
    with forkline.Client(cluster.urls) as client:
        for name, scores in ("a", BETTER), ("b", WORSE):
            create_run(client, name, [{"worker_id": f"w{n}", "scores": scores} for n in range(20)])
        client.edit_labels("a", {GAP_LABEL: "a log is partial"})
        assert client.compare("a", "b").verdict == "inconclusive"
        client.edit_labels("a", {GAP_LABEL: None})
        assert client.compare("a", "b").verdict != "inconclusive"
