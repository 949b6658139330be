"""A real node does what its OpenAPI document says."""

import httpx
import jsonschema
import openapi_spec_validator
import pytest

from tests.server.harness import make_record

RUN = "/v1/runs/{run_id}"
NODE = "/v1/cluster/nodes/{node_name}"
RECORDS = [make_record(index) | {"lineage": ["root", f"fork-{index % 2}"]} for index in range(4)]
SCORED = {
    "worker_id": RECORDS[0]["worker_id"],
    "scores": {"a": True, "b": [1, 0], "c": {"score": 1, "cost": [0.03]}},
    "tags": {"a": {"repo": "django"}},
}

# Method, path, expected status and request options, in order.
CALLS = [
    ("get", RUN, 404, {}),
    ("post", f"{RUN}/records", 404, {"json": RECORDS}),
    ("put", RUN, 422, {"json": {"confidence": 1}}),
    ("put", RUN, 201, {"json": {"roster": list("abcd"), "labels": {"model": "a"}}}),
    (
        "put",
        RUN,
        200,
        {"content": b'\xef\xbb\xbf{"labels":{"model":"a"},"roster":["d","c","b","a"]}'},
    ),
    ("put", RUN, 409, {}),
    ("get", f"{RUN}/result", 200, {}),
    ("get", f"{RUN}/explanation", 200, {}),
    ("post", f"{RUN}/records", 200, {"json": RECORDS[0]}),
    ("post", f"{RUN}/records", 200, {"json": RECORDS[1:3]}),
    ("post", f"{RUN}/records", 422, {"json": RECORDS[0] | {"precision": 0}}),
    ("post", f"{RUN}/records", 422, {"json": RECORDS[0] | {"score": 1}}),
    ("post", f"{RUN}/records", 422, {"json": RECORDS[0] | {"sample_count": 0}}),
    ("post", f"{RUN}/records", 200, {"json": SCORED}),
    ("post", f"{RUN}/records", 422, {"json": SCORED | {"scores": None, "tags": None}}),
    ("post", f"{RUN}/records", 422, {"json": SCORED | {"scores": {"a": "pass"}}}),
    ("post", f"{RUN}/records", 422, {"json": SCORED | {"tags": {"a": {"repo": 1}}}}),
    ("post", f"{RUN}/parts", 200, {"json": RECORDS}),
    ("post", f"{RUN}/commit", 204, {"json": {"part_ids": []}}),
    ("post", f"{RUN}/commit", 409, {"json": {"part_ids": [f"0-{'0' * 16}-0-1"]}}),
    ("post", f"{RUN}/seal", 409, {}),
    ("post", f"{RUN}/seal", 422, {"json": {"force": True}}),
    ("post", f"{RUN}/seal", 200, {"json": {"allow_incomplete": True}}),
    ("post", f"{RUN}/records", 409, {"json": RECORDS}),
    ("get", RUN, 200, {}),
    ("patch", RUN, 200, {"json": {"labels": {"added": "1", "removed": None}}}),
    ("get", f"{RUN}/roster", 200, {}),
    ("get", f"{RUN}/submission_options", 200, {}),
    ("get", RUN + "/comparison/{other_run_id}", 200, {"params": {"confidence": 0.9}}),
    ("get", f"{RUN}/gate", 200, {"params": {"at_least": 0.5, "allow_incomplete": True}}),
    ("get", RUN + "/gate/{other_run_id}", 200, {"params": {"allow_incomplete": True}}),
    ("post", "/v1/rank", 404, {"json": {"runs": ["absent"]}}),
    ("post", "/v1/trend", 422, {"json": {"runs": []}}),
    ("get", "/v1/rank", 200, {"params": {"label": "added=1", "allow_incomplete": True}}),
    ("get", "/v1/trend", 200, {"params": {"label": "added=1", "allow_incomplete": True}}),
    ("get", f"{RUN}/missing_workers", 200, {"params": {"limit": 2}}),
    ("get", "/v1/runs", 200, {"params": {"state": "sealed", "limit": 1}}),
    ("get", f"{RUN}/result", 200, {"params": {"include": "record_ids"}}),
    ("get", f"{RUN}/explanation", 200, {}),
    ("get", f"{RUN}/records", 200, {}),
    ("get", f"{RUN}/late_records", 200, {}),
    ("get", f"{RUN}/late_records/count", 200, {}),
    ("get", f"{RUN}/versions", 200, {}),
    ("get", f"{RUN}/survey", 200, {}),
    ("get", f"{RUN}/request_id", 200, {}),
    ("put", f"{RUN}/pin", 204, {}),
    ("delete", f"{RUN}/pin", 204, {}),
    ("put", f"{RUN}/restore", 409, {"params": {"created_at": 1.5}}),
    ("get", f"{RUN}/restore", 200, {}),
    ("get", f"{RUN}/archive", 422, {"params": {"content": "late_records"}}),
    (
        "put",
        f"{RUN}/restore/archives",
        204,
        {"params": {"upload_id": "0" * 32, "offset": 0}, "content": b"a"},
    ),
    ("post", f"{RUN}/restore/archives", 422, {"json": {}}),
    ("post", f"{RUN}/restore/batches", 204, {"json": RECORDS}),
    ("post", f"{RUN}/restore/finish", 409, {"json": {"labels": {}, "is_pinned": True}}),
    (
        "post",
        f"{RUN}/restore/finish",
        204,
        {"json": {"labels": {"model": "a", "added": "1"}, "is_pinned": False}},
    ),
    ("post", f"{RUN}/restore", 409, {"json": {"created_at": 1.5}}),
    ("post", f"{RUN}/restore", 422, {"json": {"created_at": -1}}),
    ("delete", RUN, 204, {}),
    ("get", f"{RUN}/records", 410, {}),
    ("get", "/v1/cluster", 200, {}),
    ("get", "/v1/cluster/request_id", 200, {}),
    ("put", f"{NODE}/drain", 409, {}),
    ("delete", f"{NODE}/drain", 204, {}),
    ("delete", NODE, 409, {}),
    ("post", "/v1/cluster/init", 204, {}),
    ("post", "/v1/cluster/promote", 204, {}),
    ("get", "/v1/cluster/changes", 200, {}),
    ("get", "/v1/cluster/changes", 422, {"params": {"cursor": "x"}}),
    ("get", "/v1/cluster/restore", 409, {"params": {"cluster_id": "0" * 32}}),
    ("post", "/v1/cluster/restore", 409, {"json": {"cluster_id": "0" * 32, "segment": "0"}}),
    ("post", "/v1/cluster/scrub", 204, {}),
    ("post", "/v1/cluster/accept_loss", 200, {"json": {"all_runs": True}}),
    ("post", "/v1/cluster/accept_loss", 404, {"json": {"run_ids": ["unknown"]}}),
    ("post", "/v1/cluster/accept_loss", 422, {"json": {"all_runs": "yes"}}),
    *(("get", path, 200, {}) for path in ("/healthz", "/readyz", "/metrics", "/openapi.json", "/")),
    ("get", "/static/{file_name}", 200, {}),
]


@pytest.fixture(scope="module")
def document(cluster):
    return httpx.get(f"{cluster.urls[0]}/openapi.json").json()


def create_validator(document, content):
    return jsonschema.Draft202012Validator(
        content["schema"] | {"components": document["components"]}
    )


def test_document_is_valid_and_every_operation_is_called(document):
    openapi_spec_validator.validate(document)
    operations = {(method, path) for path, item in document["paths"].items() for method in item}
    assert operations == {(method, path) for method, path, *_ in CALLS}


def test_requests_and_responses_match_their_schemas(cluster, document, run_id):
    with httpx.Client(base_url=cluster.urls[0], timeout=120) as client:
        for method, path, expected_status, options in CALLS:
            url = path.format(
                run_id=run_id, other_run_id=run_id, node_name="node-0", file_name="app.js"
            )
            response = client.request(method, url, **options)
            assert response.status_code == expected_status, (method, path, response.text)
            operation = document["paths"][path][method]
            if "json" in options:
                content = operation["requestBody"]["content"]["application/json"]
                is_valid = create_validator(document, content).is_valid(options["json"])
                assert is_valid == (expected_status != 422), options
            contents = operation["responses"][str(expected_status)].get("content", {})
            content_type = response.headers.get("content-type")
            assert content_type in contents or "*/*" in contents or response.status_code == 204
            if content_type in ("application/json", "application/problem+json"):
                create_validator(document, contents[content_type]).validate(response.json())
