"""The upgrade of a directory that an earlier release wrote: its preconditions and conversions."""

import asyncio
import random
import re
import shutil
import subprocess
import sys
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from forkline.errors import ConfigurationError, StorageFullError
from forkline.metadata.model import Generation
from forkline.migrations import witness_table
from forkline.migrations.data_directory import upgrade_data_directory
from forkline.migrations.preconditions import WAL_FILE_NAME
from forkline.node.linux_host import LinuxHost
from forkline.node.listeners import reserve_port
from forkline.node.local_cluster import LocalCluster
from forkline.replication.disks.disk_history import Checkpoint, EpochSpan, Trust
from forkline.replication.disks.local_checkpoint import SLOT_PATHS, LocalCheckpoint
from forkline.replication.witness import witness_store
from forkline.replication.witness.listing_index import list_index_keys
from forkline.replication.witness.witness_store import (
    UNSETTLED_PREFIX,
    WITNESS_FILE_NAME,
    WitnessDamagedError,
    WitnessHeader,
    WitnessStore,
)
from forkline.storage.ballast import BALLAST_PATH
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import IDENTITY_PATH, Identity, claim_directory
from forkline.storage.name_marker import NameMarker
from forkline.storage.sorted_table import SqliteTable
from tests.cluster.release_fixtures import extract_cluster
from tests.replication.disks.test_restore_markers import is_disk_current, run_epoch


def extract_node(fixture_name, directory):
    extract_cluster(f"release-{fixture_name}", directory)
    return directory / "node-0"


def read_files(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


def get_refusal(directory):
    """Return the message with which the upgrade is refused, without a change of any file."""
    files = read_files(directory)
    with pytest.raises(ConfigurationError) as raised:
        upgrade_data_directory(directory, allows_unclean_stop=False)
    assert read_files(directory) == files
    return str(raised.value)


def load_runs_and_keys(directory):
    async def load_runs(store):
        assert await store.load()
        return await store.list_runs("", 100)

    header = WitnessHeader(cluster_id=b"", generation=Generation())
    with closing(SqliteTable(directory / WITNESS_FILE_NAME)) as table:
        runs = asyncio.run(load_runs(WitnessStore(LocalDisk(str(directory)), table, header)))
        return runs, set(table.scan("", "z", 1000))


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_wal_with_a_damaged_last_transaction_is_refused(tmp_path, release):
    directory = extract_node(f"{release}-six-nodes", tmp_path)
    content = bytearray((directory / WAL_FILE_NAME).read_bytes())
    content[-1] ^= 1
    (directory / WAL_FILE_NAME).write_bytes(content)
    assert f"Start the node with {release}" in get_refusal(directory)


def test_clean_stop_that_left_its_wal_on_a_full_disk_is_refused(tmp_path):
    directory = extract_node("0.3.0-stopped", tmp_path / "stopped")
    shutil.copy(extract_node("0.3.0-six-nodes", tmp_path / "killed") / WAL_FILE_NAME, directory)
    assert WAL_FILE_NAME in get_refusal(directory)


def test_copy_of_a_running_node_without_its_wal_is_refused(tmp_path):
    directory = extract_node("0.3.0-six-nodes", tmp_path)
    (directory / WAL_FILE_NAME).unlink()
    assert "no final checkpoint" in get_refusal(directory)


def test_node_exits_with_the_remedy_before_any_write(tmp_path):
    directory = extract_node("0.3.0-six-nodes", tmp_path)
    files = read_files(directory)
    with reserve_port("127.0.0.1", 0) as reservation:
        port = reservation.getsockname()[1]
        command = [sys.executable, "-m", "forkline", "node", "--name=node-0", f"--port={port}"]
        command += [f"--data-dir={directory}", f"--metadata-urls=http://127.0.0.1:{port}"]
        completed = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert completed.returncode
    assert "stop it with SIGTERM" in " ".join(completed.stderr.split())
    assert read_files(directory) == files


def test_local_cluster_upgrades_no_node_if_one_is_refused(tmp_path):
    extract_cluster("release-0.3.0-stopped", tmp_path)
    (tmp_path / "node-5" / WAL_FILE_NAME).write_bytes(b"frames")
    files = read_files(tmp_path)
    with pytest.raises(ConfigurationError, match="node-5"):
        LocalCluster(tmp_path, 6).start()
    assert read_files(tmp_path) == files


def test_unclean_upgrade_sets_a_table_with_a_damaged_wal_aside(tmp_path):
    directory = extract_node("0.3.0-six-nodes", tmp_path)
    content = bytearray((directory / WAL_FILE_NAME).read_bytes())
    content[len(content) // 2] ^= 1
    (directory / WAL_FILE_NAME).write_bytes(content)
    upgrade_data_directory(directory, allows_unclean_stop=True)
    assert not (directory / WITNESS_FILE_NAME).exists()
    assert (directory / f"{WITNESS_FILE_NAME}.damaged-wal").read_bytes() == content


@pytest.mark.parametrize("fixture_name", ["0.1.0", "0.2.0-stopped", "0.3.0-stopped"])
def test_full_disk_is_refused_until_the_named_bytes_are_free(tmp_path, monkeypatch, fixture_name):
    directory, free_bytes = extract_node(fixture_name, tmp_path), 1000
    monkeypatch.setattr(LocalDisk, "get_free_bytes", lambda _: free_bytes)
    free_bytes += int(re.search(r"free (\d+) more bytes", get_refusal(directory))[1]) - 1
    assert "free 1 more bytes" in get_refusal(directory)
    free_bytes += 1
    upgrade_data_directory(directory, allows_unclean_stop=False)


def test_crashed_0_4_0_needs_no_write_and_no_space(tmp_path, monkeypatch):
    directory = extract_node("0.4.0-six-nodes", tmp_path)
    files = read_files(directory)
    monkeypatch.setattr(LocalDisk, "get_free_bytes", lambda _: 0)
    upgrade_data_directory(directory, allows_unclean_stop=False)
    assert read_files(directory) == files


def test_table_of_0_2_0_gains_its_listing_index(tmp_path, monkeypatch):
    directory = extract_node("0.2.0-stopped", tmp_path)
    monkeypatch.setattr(witness_table, "PAGE_SIZE", 2)
    upgrade_data_directory(directory, allows_unclean_stop=False)
    runs, keys = load_runs_and_keys(directory)
    assert len(runs) > witness_table.PAGE_SIZE
    assert keys >= {key for run in runs for key in list_index_keys(run)}


def test_table_without_a_listing_index_is_never_served(tmp_path):
    with pytest.raises(WitnessDamagedError, match="format version 1"):
        load_runs_and_keys(extract_node("0.2.0-stopped", tmp_path))


def test_upgrade_from_0_4_0_finds_the_memory_of_its_process(tmp_path):
    (tmp_path / IDENTITY_PATH).write_bytes(msgspec.json.encode(Identity(4, "01", "a", "d")))
    host = LinuxHost(str(tmp_path))
    memory_name = host.identify_process().memory_name
    claim_directory(LocalDisk(str(tmp_path)), b"\x01", "a", random.Random(0))
    assert host.identify_process().memory_name == memory_name


def test_unverified_epochs_of_0_4_0_count_as_contested():
    value = msgspec.msgpack.encode({"first_epoch": 1, "last_epoch": 2, "trust": 2})
    assert msgspec.msgpack.decode(value, type=EpochSpan).trust == Trust.CONTESTED


def test_second_upgrade_after_a_power_loss_damages_no_disk(tmp_path, monkeypatch):
    """The markers of the first upgrade have outlasted the restore of the files of 0.3.0."""
    asyncio.run(run_epoch(directory := tmp_path / "node", 20, 0, has_later_vote=True))
    (directory / IDENTITY_PATH).write_bytes(msgspec.json.encode(Identity(3, "01", "a", "d")))
    process = LinuxHost(str(directory)).identify_process()
    process = replace(process, boot_id="earlier", memory_name="", log_inode="", restored_at_ns=0)
    monkeypatch.setattr(NameMarker, "write", lambda *_: None)  # as in 0.3.0
    local = LocalCheckpoint(LocalDisk(str(directory)))
    checkpoint = Checkpoint(epoch=2, directory_id="d", process=process)
    for _ in SLOT_PATHS:
        asyncio.run(local.write(checkpoint))
    assert "Start the node with 0.3.0" in get_refusal(directory)
    asyncio.run(local.write(replace(checkpoint, is_final=True)))
    upgrade_data_directory(directory, allows_unclean_stop=False)
    assert asyncio.run(is_disk_current(directory))


@pytest.mark.parametrize("free_bytes", [0, 2**30], ids=["full", "filled_meanwhile"])
def test_table_of_0_4_0_opens_on_a_full_disk_without_its_index(tmp_path, monkeypatch, free_bytes):
    async def list_unsettled_runs():
        header = WitnessHeader(cluster_id=b"", generation=Generation())
        store = WitnessStore(LocalDisk(str(directory)), table, header)
        assert await store.load()
        first_page = await store.list_unsettled_runs("", 2)
        assert len(first_page) == 2
        return store, first_page + await store.list_unsettled_runs(first_page[-1].run_id, 100)

    def refuse_write(*_):
        raise StorageFullError("no space left")

    directory = extract_node("0.4.0-six-nodes", tmp_path)
    (directory / BALLAST_PATH).write_bytes(b"ballast")
    monkeypatch.setattr(witness_store, "PASS_PAGE_SIZE", 1)
    with closing(SqliteTable(directory / WITNESS_FILE_NAME)) as table:
        with monkeypatch.context() as full_disk:
            full_disk.setattr(LocalDisk, "get_free_bytes", lambda _: free_bytes)
            full_disk.setattr(SqliteTable, "write", refuse_write)
            store, scanned_runs = asyncio.run(list_unsettled_runs())
        assert (directory / BALLAST_PATH).read_bytes() == b"ballast"
        asyncio.run(store.write(store.header))  # must not declare the index complete
        _, indexed_runs = asyncio.run(list_unsettled_runs())
        assert len(table.scan(UNSETTLED_PREFIX, f"{UNSETTLED_PREFIX}z", 100)) == len(indexed_runs)
    all_runs, _ = load_runs_and_keys(directory)
    assert scanned_runs == indexed_runs == [run for run in all_runs if not run.is_settled]
