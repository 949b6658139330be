"""A node's verdict follows the current labels of the runs."""

import forkline
from forkline.schema import GAP_LABEL
from tests.backup.helpers import create_run
from tests.cli.gate_inputs import BETTER, WORSE


def test_gap_label_withholds_the_verdict_until_it_is_removed(cluster):
    with forkline.Client(cluster.urls) as client:
        for name, scores in ("a", BETTER), ("b", WORSE):
            create_run(client, name, [{"worker_id": f"w{n}", "scores": scores} for n in range(20)])
        client.edit_labels("a", {GAP_LABEL: "a log is partial"})
        assert client.compare("a", "b").verdict == "inconclusive"
        client.edit_labels("a", {GAP_LABEL: None})
        assert client.compare("a", "b").verdict != "inconclusive"


def test_every_node_withholds_the_verdict_of_an_open_run_with_a_new_gap_label(cluster):
    def list_verdicts():
        verdicts = []
        for url in cluster.urls:
            with forkline.Client(url, use_run_nodes=False) as node_client:
                verdicts.append(node_client.compare("open-a", "sealed-b").verdict)
        return verdicts

    with forkline.Client(cluster.urls) as client:
        for name, scores in ("open-a", BETTER), ("sealed-b", WORSE):
            client.create_run(name, expected_workers=20, score_range=(0, 1))
            client.submit_many(name, [{"worker_id": f"w{n}", "scores": scores} for n in range(20)])
        client.seal("sealed-b")
        assert set(list_verdicts()) == {"a_higher"}
        client.edit_labels("open-a", {GAP_LABEL: "a log is partial"})
        assert set(list_verdicts()) == {"inconclusive"}
