"""The wire form of the method's queries and answers, whatever their types.

A value is built from MessagePack's types, NumPy arrays of numbers, and each `QueryPart` of
pooling/queries/evidence_queries.py. A tuple is decoded as a list.
"""

from typing import Any

import msgspec
import numpy as np

from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries.evidence_queries import QUERY_PART_TYPES, QueryPart
from forkline.reduce.reducer_messages import EncodedArray, EncodedValue

_ARRAY, _QUERY_PART, _LARGE_INTEGER = range(3)  # extension type codes


def encode_value(value: object) -> EncodedValue:
    """Encode `value`. An array that it holds several times is encoded once."""
    indexes: dict[int, int] = {}
    arrays: list[EncodedArray] = []

    def extend(code: int, content: object) -> msgspec.msgpack.Ext:
        return msgspec.msgpack.Ext(code, msgspec.msgpack.encode(content))

    def convert(item: Any) -> object:
        if isinstance(item, np.ndarray):
            if indexes.setdefault(id(item), len(arrays)) == len(arrays):
                arrays.append(_encode_array(item))
            return extend(_ARRAY, indexes[id(item)])
        if isinstance(item, QueryPart):
            fields = convert(msgspec.structs.astuple(item))
            return extend(_QUERY_PART, (type(item).__name__, fields))
        if isinstance(item, list | tuple):
            return list(map(convert, item))
        if isinstance(item, dict):
            return {key: convert(element) for key, element in item.items()}
        if isinstance(item, int) and item.bit_length() > 63:
            return extend(_LARGE_INTEGER, hex(item))
        return item.item() if isinstance(item, np.generic) else item

    return EncodedValue(msgspec.msgpack.encode(convert(value)), arrays)


def decode_value(encoded: EncodedValue) -> Any:
    """Return the value that `encode_value` was given."""
    arrays = [np.frombuffer(item.data, item.dtype).reshape(item.shape) for item in encoded.arrays]

    def decode_extension(code: int, data: memoryview) -> object:
        content = msgspec.msgpack.decode(data, ext_hook=decode_extension)
        if code == _QUERY_PART:
            return QUERY_PART_TYPES[content[0]](*content[1])
        return arrays[content] if code == _ARRAY else int(content, 16)

    return msgspec.msgpack.decode(encoded.structure, ext_hook=decode_extension)


def _encode_array(array: Array) -> EncodedArray:
    assert not array.dtype.hasobject
    data = bytearray(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)
    return EncodedArray(array.dtype.str, array.shape, data)
