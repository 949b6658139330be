"""The largest run that a creation accepts can be sealed, and a larger one is refused."""

import pytest

import forkline
from forkline.schema import MAX_OPTION_BYTES


def build_names(prefix, count, length=1024):
    """Return names with four bytes for each of their `length` characters."""
    return [f"{prefix}{index:03}".ljust(length, "\N{GRINNING FACE}") for index in range(count)]


def test_largest_options_labels_and_result_fit_etcd(start_cluster):
    metrics, values = build_names("m", 64), build_names("v", 64)
    [node] = start_cluster(1, metadata="etcd").nodes
    strata = build_names("s", MAX_OPTION_BYTES // 4096 - 1)
    scores = {f"t{index}": dict.fromkeys(metrics, index % 2) for index in range(2 * len(strata))}
    tags = {test: {"domain": strata[index // 2]} for index, test in enumerate(scores)}
    options = {"stratify_by": "domain", "stratum_weights": dict.fromkeys(strata, 1)}
    labels = dict(zip(build_names("a", 64, 128), values, strict=True))
    with forkline.Client(node.url) as client:
        with pytest.raises(forkline.InvalidRequestError, match="of which stratum_weights takes"):
            client.create_run("run", **options, score_range=dict.fromkeys(metrics, (0, 1)))
        client.create_run("run", **options, labels=labels)
        client.edit_labels("run", dict(zip(labels, reversed(values), strict=True)))
        for test, values in scores.items():
            record = {"worker_id": test, "scores": {test: values}, "tags": {test: tags[test]}}
            client.submit("run", record)
        assert client.seal("run").estimate == 0.5
