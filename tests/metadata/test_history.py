"""Which of a run's copies a recovery of the store chooses."""

from msgspec.structs import replace

from forkline.metadata import history
from forkline.metadata.group_layout import HomeGroup, Layout
from forkline.metadata.history import includes_run, merge_nodes
from forkline.metadata.model import Node, Run, Stream
from forkline.replication.witness.store_witness import _includes_write
from forkline.schema import RunConfig

STREAM = Stream(
    stream_id="r#0", replicas=("a", "b", "c"), epochs=dict.fromkeys("abc", 1), opened_at=1
)
OPEN = Run(run_id="r", config=RunConfig(), created_at=1, streams=(STREAM,), version=1)
FENCED = replace(OPEN.replace_stream("r#0", state="fenced"), version=2)


def choose_run(stored, copies, missing_names, home="abc"):
    layout = Layout(version=2, lineage=(2, 1), groups=(HomeGroup(tuple(home), 2),))
    return history.choose_run(stored, copies, missing_names, [layout])


def build_sealed_run(digest: str) -> Run:
    run = FENCED.replace_stream("r#0", state="closed", record_set_digest=digest)
    return replace(run, result=digest.encode(), sealed_at=2, version=3)


FIRST, SECOND = build_sealed_run("first"), build_sealed_run("second")
DELETED = replace(FIRST, is_deleted=True, result=None, version=4)


def test_values_of_one_history_form_a_chain():
    chain = [OPEN, FENCED, FIRST, DELETED]
    for later_index, later in enumerate(chain):
        for earlier_index, earlier in enumerate(chain):
            assert includes_run(later, earlier) == (later_index >= earlier_index)
    assert choose_run(None, dict(zip("abc", chain[1:], strict=True)), ()) == DELETED


def test_higher_version_of_another_history_is_no_successor():
    recreated = OPEN.replace_stream("r#0", opened_at=5)
    for other in SECOND, recreated, FENCED:
        assert not includes_run(replace(other, version=9), FIRST)
        assert choose_run(replace(other, version=9), {"a": FIRST}, "b") == FIRST
    assert not includes_run(DELETED, replace(FIRST, pin_version=1))


def test_store_keeps_a_value_that_includes_every_copy():
    assert choose_run(FIRST, {"a": OPEN, "b": FENCED}, ()) is FIRST


def test_of_two_seals_only_one_that_a_majority_may_have_counts():
    assert choose_run(FIRST, {"a": FIRST, "b": SECOND, "c": SECOND}, ()) == SECOND
    assert choose_run(None, {"a": FIRST, "b": SECOND}, "c") is None


def test_creation_that_the_stale_store_has_repeated_on_other_nodes_is_dropped():
    again = OPEN.replace_stream("r#0", opened_at=5, replicas=("c", "d", "e"))
    assert choose_run(again, {"a": OPEN, "b": OPEN, "d": again, "e": again}, ()) == OPEN
    assert choose_run(again, {"a": OPEN, "d": again, "e": again}, (), home="cde") == again


def test_seal_of_the_home_group_outweighs_that_of_all_replicas():
    copies = dict.fromkeys("abc", SECOND) | dict.fromkeys("de", FIRST)
    assert choose_run(SECOND, copies, (), home="def") == FIRST


def test_replicas_decide_about_copies_from_before_the_first_layout():
    copies = {"a": FIRST, "b": SECOND, "c": SECOND}
    assert history.choose_run(FIRST, copies, (), [Layout()]) == SECOND


def test_node_gets_the_newest_epoch_and_the_newest_membership():
    restarted = Node(name="a", url="new", epoch=3)
    drained = Node(name="a", url="old", epoch=2, membership="draining", membership_version=1)
    expected = replace(restarted, membership="draining", membership_version=1)
    assert merge_nodes(restarted, drained) == merge_nodes(drained, restarted) == expected


def test_damage_outlasts_another_start_in_the_same_epoch_until_it_is_repaired():
    intact = Node(name="a", url="", epoch=2)
    damaged = replace(intact, damaged_before_epoch=2)
    repaired = replace(intact, is_repaired=True)
    assert merge_nodes(intact, damaged) == merge_nodes(damaged, intact) == damaged
    assert merge_nodes(repaired, damaged) == merge_nodes(damaged, repaired) == repaired


def test_epoch_that_two_copies_of_a_directory_have_claimed_is_followed_by_an_unclaimed_one():
    original = Node(name="a", url="", epoch=2, claim_ids={1: b"x", 2: b"y"})
    copy = replace(original, epoch=3, claim_ids={1: b"x", 2: b"z", 3: b"z"})
    merged = merge_nodes(copy, original)
    assert merged == merge_nodes(original, copy) == replace(copy, epoch=5, claim_ids={})
    assert merge_nodes(merged, original) == merge_nodes(merged, copy) == merged
    assert merge_nodes(replace(copy, claim_ids={2: b"y", 3: b"z"}), original).epoch == 3
    assert merge_nodes(replace(copy, directory_id="other"), original).epoch == 3


def test_copy_on_an_old_disk_does_not_outvote_a_seal():
    pinned = replace(OPEN, version=OPEN.version + 1, pin_version=1)
    chosen = choose_run(pinned, {"a": FIRST, "b": pinned, "c": pinned}, {"c"})
    assert (chosen.result, chosen.is_pinned) == (FIRST.result, True)


def test_values_of_0_1_0_are_ordered_by_their_revisions():
    sealed, deleted = (replace(run, version=0) for run in (FIRST, DELETED))
    assert not includes_run(deleted, sealed)
    assert _includes_write(deleted.replace_stream("r#0", revision=1), sealed)
