"""Queries and answers of any type cross the wire with every bit."""

import msgspec
import numpy as np
import pytest

from forkline.pooling.queries.evidence_queries import DistinctQuery, SideQuery
from forkline.reduce.partitions.query_codec import decode_value, encode_value
from forkline.reduce.reducer_messages import EncodedValue


def transmit(value):
    wire = msgspec.msgpack.encode(encode_value(value))
    return decode_value(msgspec.msgpack.decode(wire, type=EncodedValue))


def test_scalars_and_containers():
    value = {"": [None, True, -0.0, float("inf"), "é", b"\0", -(2**63), 2**100, -(2**100)]}
    assert repr(transmit(value)) == repr(value)
    assert repr(transmit((np.int64(3), np.float64(0.1), np.bool_(True)))) == "[3, 0.1, True]"


@pytest.mark.parametrize(
    "array",
    [np.arange(6).reshape(2, 3).T, np.zeros((0, 4), np.uint8), np.array([True]), np.array(0.5)],
)
def test_arrays_keep_their_type_and_can_be_passed_to_a_kernel(array):
    decoded = transmit(array)
    np.testing.assert_array_equal(decoded, array, strict=True)
    assert decoded.flags.c_contiguous & decoded.flags.aligned & decoded.flags.writeable


def test_an_array_of_several_queries_is_sent_once():
    query = DistinctQuery(np.arange(3))
    queries = [SideQuery(0, query), SideQuery(1, DistinctQuery(query.values))]
    assert len(encode_value(queries).arrays) == 1
    assert repr(transmit(queries)) == repr(queries)
