"""Slices, other options and comparisons through real nodes, with the bits of offline pooling."""

import random

import msgspec
import pytest

import forkline
from forkline.gates.completeness import Completeness
from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.gate_schema import GateOptions
from forkline.gates.verdicts import decide_verdicts
from forkline.request_validation import build_pooling_options
from forkline.results import SurveySummary
from tests.cluster.helpers import assert_pools, get_statistics, send_request

LANGUAGES = ("go", "C++", "objective c", "a=b&c")
CONFIG = {"cluster_by": "repo", "metric": "resolved", "score_range": {"cost": [0, 5]}}


def generate_scored_records(pass_rate, seed):
    rng = random.Random(seed)

    def build_record(worker):
        tests = rng.sample(range(60), 20)
        return {
            "worker_id": f"w{worker}",
            "lineage": ["snapshot", f"fork-{worker % 3}", f"fork-{worker % 2}"],
            "scores": {
                f"t{test}": {"resolved": rng.random() < pass_rate, "cost": rng.uniform(0, 2)}
                for test in tests
            },
            "tags": {f"t{t}": {"repo": f"r{t % 7}", "language": LANGUAGES[t % 4]} for t in tests},
        }

    return [build_record(worker) for worker in range(12)]


RECORDS_A, RECORDS_B = generate_scored_records(0.7, 0), generate_scored_records(0.5, 1)


@pytest.fixture(scope="module")
def client(cluster):
    """The run "a" is sealed. The run "b" is open, partitioned, and declares no option."""
    with forkline.Client(cluster.urls) as client:
        client.create_run("a", **CONFIG)
        client.submit_many("a", RECORDS_A)
        client.seal("a")
        client.create_run("b", partition_count=3, expected_workers=13)
        client.submit_many("b", RECORDS_B)
        yield client


@pytest.mark.parametrize(
    "options",
    [
        {},
        *({"where": {"language": language}} for language in LANGUAGES[1:]),
        {"where": {"language": "go", "repo": "r0"}, "metric": "cost", "confidence": 0.8},
        {"cluster_by": "language", "branch_depth": 3, "score_range": [0, 2]},
        {"fixed_kinds": ["prompt"]},
    ],
)
def test_reads_equal_offline_pooling(client, options):
    for run_id, records, all_options in (
        ("a", RECORDS_A, CONFIG | options),
        ("b", RECORDS_B, options),
    ):
        assert_pools(client.get_result(run_id, **options), records, **all_options)
        explanation = client.get_explanation(run_id, **options)
        expected = forkline.explain(records, **all_options)
        assert get_statistics(explanation.result) == get_statistics(expected.result)
        assert msgspec.structs.replace(explanation, result=expected.result) == expected

    comparison = client.compare("a", "b", **options)
    expected = forkline.compare(RECORDS_A, RECORDS_B, **CONFIG | options)
    # Only the cluster knows that a worker is missing, which the verdicts allow for.
    incomplete = msgspec.structs.replace(expected, a=comparison.a, b=comparison.b)
    survey = SurveySummary(worker_counts_by_size={20: 12})
    inputs = [GateInput(name.upper(), Completeness(run_id=name), survey) for name in "ab"]
    evidence = GateEvidence(incomplete, build_pooling_options(**CONFIG | options), inputs)
    assert comparison == decide_verdicts(evidence, GateOptions())
    for actual, offline in (comparison.a, expected.a), (comparison.b, expected.b):
        assert get_statistics(actual) == get_statistics(offline)
    assert (comparison.a.run_id, comparison.a.state) == ("a", "sealed")
    assert (comparison.b.state, comparison.b.is_incomplete) == ("provisional", True)


@pytest.mark.parametrize("run_ids", ["a/comparison/b", "b/comparison/a"])
def test_pages_of_changed_tests_make_up_the_whole_list(cluster, client, run_ids):
    def request_page(**page):
        query = "&".join(f"changed_test_{name}={value}" for name, value in page.items())
        return send_request(cluster.nodes[0], "GET", f"/v1/runs/{run_ids}?{query}")

    whole = request_page(limit=1000).json()
    pages = [request_page(offset=offset, limit=7).json() for offset in range(0, 70, 7)]
    for side in "a_higher", "b_higher":
        assert 7 < len(whole[f"{side}_tests"]) == whole[f"{side}_count"] < 63
        assert [test for page in pages for test in page[f"{side}_tests"]] == whole[f"{side}_tests"]
    assert "changed_test_limit=1001" in request_page(limit=1001).json()["detail"]
    assert "changed_test_offset=-1" in request_page(offset=-1).json()["detail"]


@pytest.mark.parametrize(
    "query",
    [
        "where=language=objective+c&where=repo=r2",
        'where={"language":"objective%20c","repo":"r2"}',
    ],
)
def test_spellings_of_a_slice(cluster, client, query):
    result = send_request(cluster.nodes[0], "GET", f"/v1/runs/a/result?{query}").json()
    assert_pools(result, RECORDS_A, **CONFIG, where={"language": "objective c", "repo": "r2"})


@pytest.mark.parametrize("route", ["result", "explanation", "comparison/b"])
@pytest.mark.parametrize(
    ("query", "message"),
    [
        ("where=language=cobol", "cobol"),
        ("where=language", "NAME=VALUE"),
        ("where=repo=r1&where=repo=r2", "also given as 'r1'"),
        ('where={"repo":1}', "where={'repo': 1}"),
        ("metric=speed", "speed"),
        ("score_range=[0,1]", "score_range"),
        ("score_range=0-1", "malformed JSON"),
        ("confidence=95", "confidence=95"),
        ("fixed_kinds=prompt,model", "'model'"),
        ("were=repo=r1", "were"),
    ],
)
def test_unfit_options_are_refused(cluster, client, route, query, message):
    response = send_request(cluster.nodes[0], "GET", f"/v1/runs/a/{route}?{query}")
    assert response.status_code == 422, response.text
    assert message in response.json()["detail"]


def test_a_comparison_needs_two_runs_with_records_and_one_value_of_each_option(client, run_id):
    with pytest.raises(forkline.RunNotFoundError):
        client.compare("a", run_id)
    client.create_run(run_id, metric="cost")
    with pytest.raises(forkline.InvalidRequestError, match="metric='resolved' and 'cost'"):
        client.compare("a", run_id)
    with pytest.raises(forkline.RunIncompleteError, match="has no records"):
        client.compare("a", run_id, metric="cost")


def test_a_run_whose_metric_no_record_has_can_be_sealed(client, run_id):
    client.create_run(run_id, metric="speed")
    client.submit_many(run_id, RECORDS_A)
    assert client.get_explanation(run_id).result.estimate is None
    assert client.seal(run_id).warnings == ("missing_metric",)
