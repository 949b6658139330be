"""The client against real nodes."""

import asyncio
import signal

import pytest

import forkline
from forkline import AsyncClient, Client, Record
from forkline.tokens import create_token
from tests.cluster.helpers import assert_pools, generate_records

RECORDS = generate_records(60)
RECORD_IDS = [Record.from_dict(fields).record_id for fields in RECORDS]
SECRET = "a-secret-for-client-tests"


@pytest.fixture(autouse=True)
def use_small_batches(monkeypatch):
    monkeypatch.setattr("forkline.client.batches.MAX_BATCH_BYTES", 10_000)


@pytest.fixture
def client(cluster):
    with Client(cluster.urls) as cluster_client:
        yield cluster_client


def test_every_exported_name_resolves():
    assert all(getattr(forkline, name).__name__ == name for name in forkline.__all__)
    assert not hasattr(forkline, "Clinet")


def test_life_cycle_of_a_run(client, run_id):
    run = client.create_run(run_id, expected_workers=60, confidence=0.9, labels={"model": "m1"})
    assert (run.state, run.labels) == ("open", {"model": "m1"})
    with pytest.raises(forkline.RunExistsError):
        client.create_run(run_id)
    assert client.submit(run_id, RECORDS[0]) == RECORD_IDS[0]
    assert client.get_result(run_id, include_record_ids=True).record_ids == RECORD_IDS[:1]
    with pytest.raises(forkline.RunIncompleteError):
        client.seal(run_id)

    mixed = (Record.from_dict(item) if index % 2 else item for index, item in enumerate(RECORDS))
    assert client.submit_many(run_id, mixed) == RECORD_IDS
    sealed = client.seal(run_id)
    assert_pools(sealed, RECORDS, confidence=0.9)
    assert client.get_explanation(run_id).result == sealed
    assert {record.record_id for record in client.export_records(run_id)} == set(RECORD_IDS)
    assert run_id in {item.run_id for item in client.list_runs("sealed")}

    client.delete_run(run_id)
    client.delete_run(run_id)
    with pytest.raises(forkline.RunDeletedError):
        client.get_result(run_id)


def test_async_client_reports_and_stores_every_late_record(cluster, run_id):
    async def submit_after_the_seal():
        async with AsyncClient(",".join(cluster.urls)) as client:
            await client.create_run(run_id)
            await client.submit_many(run_id, RECORDS[::3])
            await client.seal(run_id)
            with pytest.raises(forkline.RunSealedError) as raised:
                await client.submit_many(run_id, RECORDS)
            return raised.value, [item async for item in client.export_records(run_id, late=True)]

    error, stored = asyncio.run(submit_after_the_seal())
    expected = [record_id for index, record_id in enumerate(RECORD_IDS) if index % 3]
    assert error.late_record_ids == expected
    assert error.details["record_ids"] == RECORD_IDS
    assert {record.record_id for record in stored} == set(expected)


def test_node_rejection_names_the_index_in_the_callers_sequence(client, run_id):
    client.create_run(run_id)
    records = [*RECORDS[:47], RECORDS[47] | {"precision": -3.0}, *RECORDS[48:]]
    with pytest.raises(forkline.InvalidRecordError, match=r"^record 47: .*precision.*-3") as raised:
        client.submit_many(run_id, records)
    assert raised.value.details["index"] == 47


def test_tls_tokens_and_faults(start_cluster, tls_settings, run_id):
    cluster = start_cluster(secret=SECRET, tls=tls_settings)

    def connect(*claims):
        token = create_token(SECRET, *claims) if claims else None
        return Client(cluster.urls, token=token, ca_file=tls_settings.ca_file)

    with Client(cluster.urls) as client, pytest.raises(forkline.UnreachableError, match="TLS"):
        client.get_cluster_status()
    # The node refuses this request before it has read the large body.
    with connect() as client, pytest.raises(forkline.UnauthenticatedError):
        client.submit(run_id, generate_records(1, id_count=50_000)[0])

    with connect("operate") as operator, connect("submit", run_id) as sandbox:
        operator.create_run(run_id)
        cluster.nodes[0].send_signal(signal.SIGSTOP)
        assert sandbox.submit_many(run_id, RECORDS[:30]) == RECORD_IDS[:30]
        cluster.kill_node(0)
        assert sandbox.submit_many(run_id, RECORDS[30:]) == RECORD_IDS[30:]
        with pytest.raises(forkline.ForbiddenError):
            sandbox.seal(run_id)
        assert_pools(operator.seal(run_id), RECORDS)
        assert len(list(operator.export_records(run_id))) == len(RECORDS)


def test_refused_score_is_located_among_record_objects(cluster, run_id):
    records = [Record(f"w{index}", scores={"a": 1, "b": 2 * (index == 13)}) for index in range(20)]
    with Client(cluster.urls) as client:
        client.create_run(run_id, score_range=(0, 1))
        with pytest.raises(forkline.InvalidRecordError, match="score_range") as raised:
            client.submit_many(run_id, records)
    assert raised.value.details["index"] == 13
