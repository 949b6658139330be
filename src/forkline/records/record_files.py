"""Parsing of record files as a stream. `forkline.importers.read_records` is the entry point.

A small JSON file is parsed without loading NumPy or Numba.
"""

import codecs
import json
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain, islice
from typing import BinaryIO

from forkline.errors import CorruptDataError, InvalidRecordError
from forkline.records.encoding import split_records
from forkline.records.formats.partial_format import PARTIAL_MAGIC
from forkline.records.ingest import iterate_partial
from forkline.records.json_record import encode_regular_records
from forkline.records.record_layout import ARCHIVE_MAGIC

CHUNK_SIZE = 2**20
# Pure Python parses this much JSON in less time than Numba takes to load.
_MAX_SMALL_FILE_SIZE = 2**18


def iterate_file_chunks(file: BinaryIO) -> Iterator[bytes]:
    """Yield the rest of `file`. Every chunk but the last has `CHUNK_SIZE` bytes."""
    return iter(partial(file.read, CHUNK_SIZE), b"")


def convert_to_utf8(chunks: Iterator[bytes]) -> Iterator[bytes]:
    """Yield JSON text as UTF-8. Redirection in Windows PowerShell writes UTF-16."""
    first_chunk = next(chunks, b"")
    encoding = json.detect_encoding(first_chunk)
    if encoding.startswith("utf-8"):
        yield first_chunk.removeprefix(codecs.BOM_UTF8)
        yield from chunks
        return
    try:
        yield from map(str.encode, codecs.iterdecode(chain([first_chunk], chunks), encoding))
    except UnicodeError as error:
        raise InvalidRecordError(f"the text is not valid {encoding}: {error}") from None


def _iterate_archived_records(chunks: Iterable[bytes]) -> Iterator[bytes]:
    import tempfile

    from forkline.records.formats.archive import iterate_archive, verify_archive

    # An archive is read from its footer, and the input can be a pipe.
    with tempfile.NamedTemporaryFile() as file:
        file.writelines(chunks)
        file.flush()
        try:
            verify_archive(file.name)
        except CorruptDataError as error:
            raise InvalidRecordError(str(error).replace(file.name, "is damaged")) from None
        for buffer in iterate_archive(file.name):
            yield from split_records(buffer)


def _iterate_json_records(chunks: Iterator[bytes]) -> Iterator[bytes]:
    head = list(islice(chunks, 2))
    if len(head) == 1 and len(head[0]) <= _MAX_SMALL_FILE_SIZE:
        records = encode_regular_records(head[0])
        if records is not None:
            yield from records
            return
    from forkline.records.json_parser import RecordParser

    yield from RecordParser(chain(head, chunks))


def parse_record_chunks(chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Yield the stored records of JSON, JSON Lines, an encoded Partial or an archive."""
    chunks = iter(chunks)
    first_chunk = next(chunks, b"")
    chunks = chain([first_chunk], chunks)
    if first_chunk.startswith(PARTIAL_MAGIC):
        return iterate_partial(b"".join(chunks))
    if first_chunk.startswith(ARCHIVE_MAGIC):
        return _iterate_archived_records(chunks)
    return _iterate_json_records(convert_to_utf8(chunks))
