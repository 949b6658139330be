"""Parsing of JSON text that holds records: objects and arrays of objects, in any sequence."""

import re
from collections.abc import Iterable, Iterator
from enum import StrEnum

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.records import record_limits
from forkline.records.encoding import split_records
from forkline.records.json_record import encode_json_record
from forkline.records.kernels import json_scan
from forkline.records.kernels.record_writer import convert_records
from forkline.records.kernels.workspace import thread_memory
from forkline.records.record_layout import ENVELOPE
from forkline.records.slow_calls import SlowCall, make_call
from forkline.records.validation import check_limit, format_value, prefix_error

# Concatenated files can have a byte-order mark before any record.
_BYTE_ORDER_MARK = b"\xef\xbb\xbf"
_WHITESPACE = re.compile(rb"[ \t\r\n]*+(?:\xef\xbb\xbf[ \t\r\n]*+)*+")
_FIELD_NAME = re.compile(rb'"(\w{1,100})"')
_OPEN_OBJECT, _OPEN_ARRAY, _CLOSE_ARRAY, _COMMA = b"{[],"


class _State(StrEnum):
    """A position between records. The value describes what can follow."""

    TOP_LEVEL = "a record (a JSON object) or an array of records"
    ARRAY_START = "a record (a JSON object) or ']'"
    AFTER_COMMA = "a record (a JSON object)"
    AFTER_ELEMENT = "',' or ']'"


_TRANSITIONS = {
    (_State.TOP_LEVEL, _OPEN_OBJECT): _State.TOP_LEVEL,
    (_State.TOP_LEVEL, _OPEN_ARRAY): _State.ARRAY_START,
    (_State.ARRAY_START, _OPEN_OBJECT): _State.AFTER_ELEMENT,
    (_State.ARRAY_START, _CLOSE_ARRAY): _State.TOP_LEVEL,
    (_State.AFTER_COMMA, _OPEN_OBJECT): _State.AFTER_ELEMENT,
    (_State.AFTER_ELEMENT, _COMMA): _State.AFTER_COMMA,
    (_State.AFTER_ELEMENT, _CLOSE_ARRAY): _State.TOP_LEVEL,
}


def _build_limit_error(text: bytes, status: int, field_offset: int) -> LimitExceededError:
    match = _FIELD_NAME.match(text, field_offset)
    field = match[1].decode() if match else "record"
    message = {
        json_scan.TRUNCATED: f"makes the record larger than {record_limits.MAX_RECORD_SIZE} bytes",
        json_scan.TOO_DEEP: f"has more than {record_limits.MAX_METADATA_DEPTH} levels of nesting",
        json_scan.TOO_MANY_SCORES: (
            f"has too many values; the limits are {record_limits.MAX_SCORES_PER_RECORD} scores and "
            f"{record_limits.MAX_TAGS_PER_RECORD} tags"
        ),
        json_scan.TOO_MANY_VALUES: f"has more than {record_limits.MAX_IDS_PER_RECORD} values",
    }[status]
    return LimitExceededError(f"{field} {message}", field=field)


def extract_declined_record(text: bytes, start: int, is_final: bool = True) -> bytes:
    """Return the text of the JSON object at `text[start]`, for `encode_json_record`.

    If the object is incomplete and `is_final` is false, return no bytes.
    """
    status, end, field_offset = json_scan.find_record_end(text, start)
    if status > json_scan.TRUNCATED or (
        status == json_scan.TRUNCATED and end - start == record_limits.MAX_RECORD_SIZE
    ):
        raise _build_limit_error(text, status, field_offset)
    return b"" if status == json_scan.TRUNCATED and not is_final else text[start:end]


def parse_ordinary_records(text: bytes, start: int, is_in_array: bool) -> tuple[list[bytes], int]:
    """Return the next few records that the compiled parser accepts, and the end of the last."""
    memory = thread_memory
    end, size = convert_records(text, start, is_in_array, memory.workspace, memory.output)
    buffer = memory.output_view[:size]
    if size and ENVELOPE.unpack_from(buffer)[1] == size:
        return [bytes(buffer)], end
    return list(split_records(buffer)), end


class RecordParser:
    """Yields the stored records of JSON text that arrives in chunks of any size.

    An `InvalidRecordError` has the details `index` (of the record, from 0) and `line` (from 1).
    """

    def __init__(self, chunks: Iterable[bytes]) -> None:
        self._chunks = iter(chunks)
        self._text = b""
        self._offset = 0
        self._is_final = False
        self._discarded_line_count = 0
        self._record_count = 0
        self._whitespace_size = 0  # since the last record

    @property
    def offset(self) -> int:
        """The offset of the next byte to parse, if the input is a single chunk."""
        return self._offset

    def __iter__(self) -> Iterator[bytes]:
        return (step for step in self.iterate_steps() if isinstance(step, bytes))

    def iterate_steps(self) -> Iterator[bytes | SlowCall]:
        """Yield the stored records, and each slow call before it is made."""
        try:
            yield from self._parse_values()
        except InvalidRecordError as error:
            line = (
                1
                + self._discarded_line_count
                + json_scan.count_line_feeds(self._text, self._offset)
            )
            index = self._record_count
            location = f"line {line} (record index {index})"
            raise prefix_error(error, location, index=index, line=line) from None

    def _parse_values(self) -> Iterator[bytes | SlowCall]:
        state = _State.TOP_LEVEL
        empty_count = 0
        while (character := self._peek_byte()) is not None:
            next_state = _TRANSITIONS.get((state, character))
            if next_state is None:
                found = self._text[self._offset : self._offset + 30].decode(errors="replace")
                raise InvalidRecordError(
                    f"malformed JSON: expected {state.value}, got {format_value(found)}"
                )
            if state is _State.ARRAY_START and character == _CLOSE_ARRAY:
                empty_count += 1
                check_limit("input", empty_count, record_limits.MAX_EMPTY_ARRAYS, "empty arrays")
            state = next_state
            if character == _OPEN_OBJECT:
                yield from self._parse_records(is_in_array=state is not _State.TOP_LEVEL)
                self._whitespace_size = 0
            else:
                self._offset += 1
        if state is not _State.TOP_LEVEL:
            raise InvalidRecordError(f"malformed JSON: expected {state.value}, got end of input")

    def _parse_records(self, is_in_array: bool) -> Iterator[bytes | SlowCall]:
        records, end = parse_ordinary_records(self._text, self._offset, is_in_array)
        while not records:
            if text := extract_declined_record(self._text, self._offset, self._is_final):
                records = [(yield from make_call(encode_json_record, text))]
                end = self._offset + len(text)
            else:
                self._read_chunk()
                records, end = parse_ordinary_records(self._text, self._offset, is_in_array)
        self._offset = end
        yield from records
        self._record_count += len(records)

    def _peek_byte(self) -> int | None:
        """Skip whitespace and return the next byte, or None at the end of the input."""
        if self._offset < len(self._text) and self._text[self._offset] in b"{,":
            return self._text[self._offset]
        while True:
            end = self._offset + record_limits.MAX_WHITESPACE_SIZE + len(_BYTE_ORDER_MARK)
            match = _WHITESPACE.match(self._text, self._offset, end)
            assert match is not None
            self._whitespace_size += match.end() - self._offset
            if self._whitespace_size > record_limits.MAX_WHITESPACE_SIZE:
                raise LimitExceededError(
                    f"more than {record_limits.MAX_WHITESPACE_SIZE} bytes of whitespace "
                    "between records"
                )
            self._offset = match.end()
            remaining_size = len(self._text) - self._offset
            if self._is_final or remaining_size >= len(_BYTE_ORDER_MARK):
                return self._text[self._offset] if remaining_size else None
            self._read_chunk()

    def _read_chunk(self) -> None:
        chunk = next(self._chunks, None)
        if chunk is None:
            self._is_final = True
            return
        if self._offset:
            self._discarded_line_count += json_scan.count_line_feeds(self._text, self._offset)
        self._text = self._text[self._offset :] + chunk
        self._offset = 0
