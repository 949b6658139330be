"""Where archives go after a node joins."""

from collections import Counter

import pytest
from msgspec.structs import replace

from forkline.archives.archive_placement import (
    Membership,
    choose_new_replica,
    list_staying_replicas,
)
from forkline.metadata.model import Node, Stream

STREAM_COUNT = 2000


def reconcile_stream(stream, nodes):
    membership = Membership(nodes, 3)
    for _ in range(10):
        name = choose_new_replica(stream, membership)
        replicas = (*stream.replicas, name) if name else list_staying_replicas(stream, membership)
        if replicas == stream.replicas:
            return stream
        stream = replace(stream, replicas=replicas)
    raise AssertionError(f"{stream.stream_id} keeps moving")


@pytest.mark.parametrize(("new_count", "zone_count"), [(0, 1), (1, 1), (3, 1), (3, 3)])
def test_new_nodes_take_equal_shares_and_nothing_else_moves(new_count, zone_count):
    nodes = {
        f"n{i}": Node(name=f"n{i}", url="", zone=f"z{i % zone_count}", member_since=2.0 * (i >= 6))
        for i in range(6 + new_count)
    }
    counts = Counter()
    for index in range(STREAM_COUNT):
        replicas = tuple(nodes)[3 * (index % 2) :][:3]
        epochs = dict.fromkeys(replicas, 1)
        stream = Stream(stream_id=f"{index}#0", replicas=replicas, epochs=epochs, opened_at=1.0)
        settled = reconcile_stream(stream, nodes).replicas
        assert len(settled) == 3
        assert all(name in replicas or nodes[name].member_since for name in settled)
        assert len({nodes[name].zone for name in settled}) == zone_count
        assert reconcile_stream(replace(stream, opened_at=3.0), nodes).replicas == replicas
        counts.update(settled)
    assert list(counts.values()) == pytest.approx([3 * STREAM_COUNT / len(nodes)] * len(nodes), 0.1)


def test_archive_with_two_copies_in_one_zone_moves_to_a_further_zone():
    nodes = {f"n{i}": Node(name=f"n{i}", url="", zone=f"z{i % 3}") for i in range(5)}
    epochs = dict.fromkeys(("n0", "n1", "n3"), 1)
    for index in range(20):
        stream = Stream(stream_id=f"{index}#0", replicas=(*epochs,), epochs=epochs, opened_at=1.0)
        settled = reconcile_stream(stream, nodes).replicas
        assert sorted(nodes[name].zone for name in settled) == ["z0", "z1", "z2"]
