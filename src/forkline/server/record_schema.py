"""The shape of a JSON record, for the OpenAPI document. `forkline.records` validates records."""

from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from forkline.records import record_limits
from forkline.records.validation import DERIVED_FIELDS
from forkline.schema import EvidenceKind

_Id = Annotated[str, Meta(min_length=1, max_length=record_limits.MAX_ID_LENGTH)]
_Ids = Annotated[list[_Id], Meta(max_length=record_limits.MAX_IDS_PER_RECORD)]
_Score = Annotated[
    float, Meta(ge=-record_limits.MAX_ESTIMATE_MAGNITUDE, le=record_limits.MAX_ESTIMATE_MAGNITUDE)
]
_Precision = Annotated[float, Meta(ge=record_limits.MIN_PRECISION, le=record_limits.MAX_PRECISION)]
_SampleCount = Annotated[int, Meta(ge=1, le=record_limits.MAX_SAMPLE_COUNT)]
_Repeats = Annotated[
    list[_Score | bool | None], Meta(min_length=1, max_length=record_limits.MAX_REPEATS)
]
_Metrics = Annotated[
    dict[_Id, _Score | bool | _Repeats | None],
    Meta(min_length=1, max_length=record_limits.MAX_METRICS_PER_RECORD),
]
_Scores = Annotated[
    dict[_Id, _Score | bool | _Repeats | _Metrics | None],
    Meta(min_length=1, max_length=record_limits.MAX_IDS_PER_RECORD),
]
_TagValue = Annotated[str, Meta(max_length=record_limits.MAX_ID_LENGTH)]
_Tags = Annotated[dict[_Id, _TagValue], Meta(max_length=record_limits.MAX_TAG_NAMES_PER_RECORD)]


class RecordDocument(msgspec.Struct, forbid_unknown_fields=True):
    """One worker's report. `precision` is 1 / variance of `estimate`."""

    worker_id: _Id
    estimate: _Score | None = None
    precision: _Precision | None = None
    sample_count: _SampleCount | None = None
    evidence: dict[EvidenceKind, _Ids] | _Ids | None = None
    lineage: Annotated[list[_Id], Meta(max_length=record_limits.MAX_LINEAGE_DEPTH)] = []
    metadata: dict[str, Any] | None = None
    scores: _Scores | None = None
    tags: dict[_Id, _Tags] | None = None
    trial: _Id | None = None
    retry: Annotated[int, Meta(ge=0, le=record_limits.MAX_RETRY)] | None = None


def _require_values(fields: Sequence[str]) -> dict[str, Any]:
    properties = {field: {"not": {"type": "null"}} for field in fields}
    return {"required": list(fields), "properties": properties}


_REQUIREMENTS = {"anyOf": [_require_values(["scores"]), _require_values(DERIVED_FIELDS)]}
# msgspec drops the extra schema of a union's member, so it is repeated for the whole union.
RecordsBody = Annotated[
    RecordDocument | list[Annotated[RecordDocument, Meta(extra_json_schema=_REQUIREMENTS)]],
    Meta(extra_json_schema={"allOf": [_REQUIREMENTS]}),
]
