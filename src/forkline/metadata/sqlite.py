"""The embedded metadata database: etcd's range and txn semantics on one SQLite file."""

import secrets
import sqlite3
from pathlib import Path

from forkline.errors import CorruptDataError
from forkline.metadata.etcd_messages import (
    EtcdResponse,
    Header,
    KeyValue,
    OperationResponse,
    RangeRequest,
    TxnRequest,
)

FORMAT_VERSION = 1
SCHEMA = """
BEGIN IMMEDIATE;
CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE header (revision INTEGER NOT NULL, cluster_id TEXT NOT NULL);
INSERT INTO header VALUES (1, '{cluster_id}');
PRAGMA user_version = {format_version};
COMMIT;
"""
VERIFICATION_QUERIES = {
    "PRAGMA integrity_check": [("ok",)],
    "SELECT typeof(key), typeof(value), typeof(revision) FROM entries "
    "EXCEPT VALUES ('blob', 'blob', 'integer')": [],
    "SELECT key FROM entries, header WHERE entries.revision > header.revision": [],
    "SELECT typeof(revision), cluster_id = CAST(CAST(cluster_id AS INTEGER) AS TEXT) FROM header": [
        ("integer", 1)
    ],
    "DELETE FROM header WHERE 0": [],  # fails if the file's header has become read-only
}


class SqliteDatabase:
    """One connection, for one thread. A txn is on disk before `apply_txn` returns."""

    def __init__(self, path: Path) -> None:
        self._connection = sqlite3.connect(path, isolation_level=None)
        try:
            self._initialize_file(path)
            self._verify_file(path)
        except BaseException:
            self.close()
            raise

    def _initialize_file(self, path: Path) -> None:
        self._connection.execute("PRAGMA journal_mode = WAL")
        self._connection.execute("PRAGMA synchronous = FULL")
        self._connection.execute("PRAGMA temp_store = MEMORY")  # needs no temporary directory
        (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if version == 0:
            schema = SCHEMA.format(cluster_id=secrets.randbits(63), format_version=FORMAT_VERSION)
            self._connection.executescript(schema)
        elif version != FORMAT_VERSION:
            raise CorruptDataError(
                f"{path} has format version {version}, expected {FORMAT_VERSION}"
            )

    def _verify_file(self, path: Path) -> None:
        """Check the structure of the whole file. The values have checksums of their own."""
        for query, expected_rows in VERIFICATION_QUERIES.items():
            if (rows := self._connection.execute(query).fetchall()) != expected_rows:
                raise CorruptDataError(f"{path} is damaged: {query!r} returns {rows[:1]}")

    def read_range(self, request: RangeRequest) -> EtcdResponse:
        """Read the keys that `request` selects, in byte order."""
        response = self._select_range(request)
        response.header = self._read_header()
        return response

    def apply_txn(self, request: TxnRequest) -> EtcdResponse:
        """Apply the operations of `request` atomically if all of its comparisons hold."""
        with self._connection:
            self._connection.execute("BEGIN IMMEDIATE")
            revision = self._read_header().revision + 1
            change_count = self._connection.total_changes
            response = self._apply_operations(request, revision)
            if self._connection.total_changes != change_count:
                self._connection.execute("UPDATE header SET revision = ?", (revision,))
            response.header = self._read_header()
            return response

    def close(self) -> None:
        """Close the connection."""
        self._connection.close()

    def _select_range(self, request: RangeRequest) -> EtcdResponse:
        bounds = (request.key, request.range_end or request.key + b"\0")
        if request.count_only:
            query = "SELECT count(*) FROM entries WHERE key >= ? AND key < ?"
            return EtcdResponse(count=self._connection.execute(query, bounds).fetchone()[0])
        rows = self._connection.execute(
            "SELECT key, CASE WHEN ? THEN x'' ELSE value END, revision FROM entries "
            "WHERE key >= ? AND key < ? AND revision >= ? ORDER BY key LIMIT ?",
            (request.keys_only, *bounds, request.min_mod_revision, request.limit or -1),
        )
        return EtcdResponse(kvs=[KeyValue(*row) for row in rows])

    def _apply_operations(self, request: TxnRequest, revision: int) -> EtcdResponse:
        """Unlike in etcd, a nested txn compares after its predecessors have written."""
        if any(self._read_key_revision(c.key) != c.mod_revision for c in request.compare):
            return EtcdResponse()
        responses = []
        for operation in request.success:
            responses.append(response := OperationResponse())
            if put := operation.request_put:
                self._connection.execute(
                    "REPLACE INTO entries VALUES (?, ?, ?)", (put.key, put.value, revision)
                )
            elif deletion := operation.request_delete_range:
                self._connection.execute("DELETE FROM entries WHERE key = ?", (deletion.key,))
            elif operation.request_range:
                response.response_range = self._select_range(operation.request_range)
            elif operation.request_txn:
                response.response_txn = self._apply_operations(operation.request_txn, revision)
        return EtcdResponse(succeeded=True, responses=responses)

    def _read_key_revision(self, key: bytes) -> int:
        query = "SELECT coalesce(max(revision), 0) FROM entries WHERE key = ?"
        return int(self._connection.execute(query, (key,)).fetchone()[0])

    def _read_header(self) -> Header:
        query = "SELECT revision, cluster_id FROM header"
        return Header(*self._connection.execute(query).fetchone())
