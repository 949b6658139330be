"""The laws of `Partial`, and the independence of a result from how it was computed."""

import hashlib
from functools import reduce

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from forkline import InvalidRecordError, Partial, Record, explain, pool
from forkline.errors import InvalidRequestError
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions
from tests.pooling import record_strategies as strategies

RECORD = {"worker_id": "w", "estimate": 1, "precision": 4, "sample_count": 9, "evidence": ["a"]}


@st.composite
def generate_overlapping_partials(draw):
    """Three Partials that share records, whose copies may differ in metadata."""
    records = draw(strategies.record_lists)
    copies = [record | {"metadata": {"attempt": n}} for record in records for n in (1, 10)]
    choices = st.lists(st.sampled_from([RECORD, *records, *copies]), max_size=8)
    return [Partial.from_records(draw(choices)) for _ in range(3)]


@strategies.PROPERTY_SETTINGS
@given(generate_overlapping_partials())
def test_merge_is_a_semilattice_on_bytes(partials):
    a, b, c = partials
    assert a.merge(b).merge(c).to_bytes() == a.merge(b.merge(c)).to_bytes()
    assert a.merge(b).to_bytes() == b.merge(a).to_bytes()
    assert a.merge(a).to_bytes() == a.merge(Partial()).to_bytes() == a.to_bytes()
    assert Partial.from_bytes(a.to_bytes()) == a
    assert Partial.from_records(record.to_dict() for record in a) == a


@strategies.PROPERTY_SETTINGS
@given(strategies.record_lists, strategies.fixed_kinds, st.randoms(use_true_random=True))
def test_result_ignores_order_tree_shape_retries_and_partition_count(records, fixed_kinds, rng):
    expected = msgspec.json.encode(pool(records, 0.9, fixed_kinds))

    retried = records + rng.choices(records, k=len(records) // 2)
    rng.shuffle(retried)
    options = PoolingOptions(confidence=0.9, fixed_kinds=tuple(fixed_kinds))
    for partition_count in (1, 2, 7):
        reduction = LocalReduction(encode_records(retried), options, partition_count)
        result = reduction.run_rounds(compute_result(reduction.columns, options))
        assert msgspec.json.encode(result) == expected

    pending = [Partial(), *(Partial.from_records([record]) for record in retried)]
    while len(pending) > 1:
        rng.shuffle(pending)
        children = [pending.pop() for _ in range(min(len(pending), rng.randint(2, 4)))]
        pending.append(reduce(Partial.merge, children + children[:1]))
    assert msgspec.json.encode(pending[0].result(0.9, fixed_kinds)) == expected
    assert pending[0].explain(0.9, fixed_kinds) == explain(retried, 0.9, fixed_kinds)


def test_pool_accepts_a_generator_of_records_and_dicts():
    other = Record.from_dict(RECORD | {"worker_id": "v"})
    result = pool(record for record in (RECORD, other, Record.from_dict(RECORD)))
    record_ids = sorted(stored[:32] for stored in encode_records([RECORD, other]))
    assert (result.record_count, result.estimate) == (2, 1)
    assert result.record_set_digest == hashlib.sha256(b"".join(record_ids)).hexdigest()


def test_pool_of_no_records_has_no_statistics():
    assert (pool([]).record_count, pool([]).estimate) == (0, None)
    assert explain([]).most_shared_evidence == []


def test_explanation_lists_the_most_shared_ids_first():
    records = [
        RECORD | {"worker_id": f"w{n}", "evidence": {"prompt": [f"p{i}" for i in range(n + 1)]}}
        for n in range(30)
    ]
    most_shared = explain(records).most_shared_evidence
    assert [(item.id, item.kinds, item.record_count) for item in most_shared] == [
        (f"p{i}", ["prompt"], 30 - i) for i in range(20)
    ]


@pytest.mark.parametrize(
    ("arguments", "error_type", "message"),
    [
        (([RECORD], 95), InvalidRequestError, "confidence=95"),
        (([RECORD], float("nan")), InvalidRequestError, "confidence=nan"),
        (([RECORD], "0.9"), InvalidRequestError, "confidence='0.9'"),
        (([RECORD], 0.9, ["model"]), InvalidRequestError, "fixed_kinds=.'model'"),
        ((RECORD,), InvalidRecordError, "iterable of records, got dict"),
        (([RECORD, RECORD | {"precision": 0}],), InvalidRecordError, "record index 1.*precision"),
        (([None],), InvalidRecordError, "record index 0"),
    ],
)
def test_invalid_arguments_are_named(arguments, error_type, message):
    with pytest.raises(error_type, match=message):
        pool(*arguments)
