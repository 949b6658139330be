"""The record that one worker reports."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any, Self, TypeAlias

import msgspec

from forkline.records import canonical
from forkline.records.raw_scores import RawScores, ScoreRange, convert_raw_scores
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.record_limits import EXPORT_FIELDS
from forkline.records.score_columns import decode_columns

Evidence: TypeAlias = Collection[str] | Mapping[str, Collection[str]]
Repeats: TypeAlias = float | Collection[float | None] | None
Scores: TypeAlias = Mapping[str, Repeats | Mapping[str, Repeats]]
Tags: TypeAlias = Mapping[str, Mapping[str, str]]


class Record:
    """One worker's estimate, with its evidence and lineage. Validated, normalized and immutable.

    Args:
        worker_id: Names the worker. A re-execution uses the same ID.
        estimate: The worker's mean score.
        precision: 1 / variance of `estimate`.
        sample_count: The number of scores in `estimate`.
        evidence: A list of IDs, or lists by kind: test_case, prompt, observation, base_model.
        lineage: The ancestors, from the root snapshot to the parent.
        metadata: A JSON object that is stored but is no part of the record ID or the result.
        scores: By test case ID: a number or bool, a list of repeats, or a mapping of those by
            metric. None is the score of an attempt that errored. With `scores`, the fields
            `estimate`, `precision`, `sample_count` and `evidence` are optional.
        tags: By test case ID: text values by name, such as `{"repo": "django"}`.
        trial: Names a replicate that was planned before any score was seen, such as an epoch or a
            seed. A retry or a copy keeps it.
        retry: The order in which the executions of a trial started. For each test and repeat, the
            lowest counts.

    Raises:
        InvalidRecordError: A field is invalid or past a limit.
    """

    __slots__ = ("_stored",)
    _stored: bytes

    def __init__(
        self,
        worker_id: str,
        estimate: float | None = None,
        precision: float | None = None,
        sample_count: int | None = None,
        evidence: Evidence | None = None,
        lineage: Sequence[str] = (),
        metadata: Mapping[str, Any] | None = None,
        *,
        scores: Scores | None = None,
        tags: Tags | None = None,
        trial: str | None = None,
        retry: int = 0,
    ) -> None:
        self._stored = canonical.encode_fields(
            {
                "worker_id": worker_id,
                "estimate": estimate,
                "precision": precision,
                "sample_count": sample_count,
                "evidence": evidence,
                "lineage": lineage,
                "metadata": metadata,
                "scores": scores,
                "tags": tags,
                "trial": trial,
                "retry": retry,
            }
        )

    @classmethod
    def from_dict(cls, fields: Mapping[str, Any]) -> Self:
        """Build a record from its JSON form. An unknown field raises `InvalidRecordError`."""
        return cls.from_stored(canonical.encode_fields(fields))

    @classmethod
    def from_scores(
        cls,
        scores: RawScores,
        evidence: Evidence | None = None,
        *,
        worker_id: str,
        lineage: Sequence[str] = (),
        metadata: Mapping[str, Any] | None = None,
        tags: Tags | None = None,
        score_range: ScoreRange | None = None,
        trial: str | None = None,
        retry: int = 0,
    ) -> Self:
        """Build a record from raw scores: numbers, or bools for pass and fail.

        The record is valid even if all scores are equal or there is only one.

        Args:
            scores: A mapping as for `Record`, a pandas Series indexed by test case ID, or a
                DataFrame with a column for each metric; the record keeps these scores, with NaN and
                `pandas.NA` as None. Or a list of scores, with `evidence`; the record keeps only
                their mean and its precision.
            evidence: With a mapping, the IDs of kinds other than test_case. With a list, all the
                evidence; if it has one test case ID for each score, repeats are averaged.
            score_range: The lowest and highest possible score, or a mapping of those by metric.
                It sets the precision when all scores are equal; the default width is the larger
                of 1 and the score's magnitude.

        Raises:
            InvalidRecordError: A score is infinite or no number, or another argument is invalid.
        """
        fields = convert_raw_scores(scores, evidence, score_range)
        fields |= {"worker_id": worker_id, "lineage": lineage, "metadata": metadata, "tags": tags}
        fields |= {"trial": trial, "retry": retry}
        return cls.from_stored(canonical.encode_fields(fields, score_range=score_range))

    @classmethod
    def from_stored(cls, stored: bytes) -> Self:
        """Wrap a stored record that Forkline produced. It is not validated again."""
        record = cls.__new__(cls)
        record._stored = stored
        return record

    def to_dict(self) -> dict[str, Any]:
        """Return the JSON form, with normalized evidence IDs."""
        return canonical.decode_fields(self._stored)

    def to_stored(self) -> bytes:
        """Return the stored record: the record ID, the canonical encoding and the metadata."""
        return self._stored

    @property
    def record_id(self) -> str:
        """The hex SHA-256 of the canonical encoding."""
        return self._stored[:RECORD_ID_SIZE].hex()

    @property
    def worker_id(self) -> str:
        """The name of the worker."""
        return canonical.decode_path(self._sections)[-1]

    @property
    def trial(self) -> str | None:
        """The name of the planned replicate, or None."""
        return canonical.decode_declaration(self._sections.declaration)[0]

    @property
    def retry(self) -> int:
        """The position of this execution among those of its trial."""
        return canonical.decode_declaration(self._sections.declaration)[1]

    @property
    def estimate(self) -> float:
        """The worker's mean score."""
        return self._sections.estimate

    @property
    def precision(self) -> float:
        """1 / variance of `estimate`."""
        return self._sections.precision

    @property
    def sample_count(self) -> int:
        """The number of scores in `estimate`."""
        return self._sections.sample_count

    @property
    def evidence(self) -> list[str] | dict[str, list[str]]:
        """A copy of the distinct normalized IDs: flat or by kind, as they were given."""
        return canonical.decode_evidence(self._sections)

    @property
    def scores(self) -> dict[str, Any] | None:
        """A copy of the scores by normalized test case ID, or None. A pass is 1 and a failure 0."""
        sections = self._sections
        return canonical.decode_scores(sections) if sections.scores else None

    @property
    def metrics(self) -> list[str]:
        """The sorted names of the metrics. A score given without one has the metric `score`."""
        sections = self._sections
        return [column.metric for column in decode_columns(sections.scores, sections.masks)]

    @property
    def tags(self) -> dict[str, dict[str, str]] | None:
        """A copy of the tags by normalized test case ID, or None."""
        return canonical.decode_tags(self._sections) or None

    @property
    def lineage(self) -> list[str]:
        """A copy of the ancestors, from the root snapshot to the parent."""
        return canonical.decode_path(self._sections)[:-1]

    @property
    def metadata(self) -> dict[str, Any] | None:
        """A copy of the metadata, or None."""
        encoded = self._sections.metadata
        return msgspec.json.decode(encoded) if encoded else None

    @property
    def _sections(self) -> canonical.Sections:
        return canonical.split_sections(self._stored)

    def __eq__(self, other: object) -> bool:
        """Compare all fields, except the marks that an export adds to the metadata."""
        if not isinstance(other, Record):
            return NotImplemented
        marks = dict.fromkeys(EXPORT_FIELDS)
        return self._stored == other._stored or (
            self.record_id == other.record_id
            and (self.metadata or {}) | marks == (other.metadata or {}) | marks
        )

    def __hash__(self) -> int:
        return hash(self._stored[:RECORD_ID_SIZE])

    def __repr__(self) -> str:
        trial = "" if self.trial is None else f", trial={self.trial!r}"
        retry = f", retry={self.retry}" if self.retry else ""
        return (
            f"Record(worker_id={self.worker_id!r}, estimate={self.estimate!r}, "
            f"precision={self.precision!r}, sample_count={self.sample_count}, "
            f"evidence=<{len(self._sections.masks)} IDs>, lineage={self.lineage!r}{trial}{retry})"
        )
