from hypothesis import given, settings
from hypothesis import strategies as st

from forkline.storage.batch_sets import (
    add_batch,
    has_batch,
    iterate_batches,
    subtract_batches,
    unite_batches,
)

batch_id_lists = st.lists(st.tuples(st.sampled_from([b"a", b"b"]), st.integers(0, 12)))


def build_batch_set(batch_ids):
    batches = {}
    for origin, sequence in batch_ids:
        add_batch(batches, origin, sequence)
    return batches


@settings(derandomize=True)
@given(batch_id_lists)
def test_ranges_depend_only_on_the_members(batch_ids):
    batches = build_batch_set(batch_ids)

    assert batches == build_batch_set(sorted(set(batch_ids)))
    assert list(iterate_batches(batches)) == sorted(set(batch_ids))
    for sequence in range(14):
        assert has_batch(batches, b"a", sequence) == ((b"a", sequence) in batch_ids)


@settings(derandomize=True)
@given(batch_id_lists, batch_id_lists)
def test_union_and_difference_match_python_sets(left_ids, right_ids):
    left, right = build_batch_set(left_ids), build_batch_set(right_ids)

    assert unite_batches([left, right, left]) == build_batch_set(left_ids + right_ids)
    assert subtract_batches(left, right) == build_batch_set(set(left_ids) - set(right_ids))
