"""Records for the tests of this package."""

import base64
import hashlib
import random
import unicodedata
import uuid
from typing import Any

from hypothesis import settings
from hypothesis import strategies as st

from forkline.records.encoding import encode_record
from forkline.records.identifiers import resolve_id
from forkline.records.record_layout import KIND_MASKS
from forkline.records.record_limits import MAX_RETRY

PROPERTY_SETTINGS = settings(derandomize=True, deadline=None, database=None, max_examples=150)
FULL_SIZE_SHAPES = [
    *("sha256", "prefixed", "sha1", "uuid", "base64", "paths", "names"),
    *("pass-fail", "graded", "metrics"),
]


def make_digest(value: object) -> str:
    return hashlib.sha256(str(value).encode()).hexdigest()


def make_fields(**overrides: Any) -> dict[str, Any]:
    return {
        "worker_id": "w-17",
        "estimate": 0.71,
        "precision": 950.0,
        "sample_count": 200,
        "evidence": {"test_case": [make_digest(index) for index in range(3)]},
        "lineage": ["snapshot-a", "fork-3"],
    } | overrides


def make_stored_records(
    record_count: int, shared_count: int, unique_count: int, group_count: int = 1
) -> list[bytes]:
    """Return records of `group_count` groups in random order; a group shares `shared_count` IDs."""
    rng = random.Random(0)
    groups = [[rng.randbytes(32).hex() for _ in range(shared_count)] for _ in range(group_count)]
    return [
        encode_record(
            make_fields(
                worker_id=f"w-{index}",
                estimate=rng.random(),
                evidence=rng.choice(groups)
                + [rng.randbytes(32).hex() for _ in range(unique_count)],
            )
        )
        for index in range(record_count)
    ]


def make_varied_fields() -> list[dict[str, Any]]:
    """Return records that use every section of the layout. The fixture files hold these."""
    shared = [make_digest(index) for index in range(4)]
    return [
        make_fields(evidence={"test_case": shared, "prompt": shared[:1], "base_model": ["modèle"]}),
        make_fields(worker_id="w-18", evidence={"test_case": shared}, metadata={"attempt": 2}),
        make_fields(worker_id="w-19", estimate=-3, evidence=[*shared, "AB" * 16], lineage=[]),
    ]


def make_scored_fields() -> list[dict[str, Any]]:
    """Return records that use every part of version 2. The fixture files hold these."""
    name, digest = "django__django-11099", make_digest(0)
    tags = {name: {"repo": "django", "language": "python"}, "é": {"repo": ""}}
    metrics = {name: {"resolved": True, "cost": 0.03}, "é": {"resolved": [0, 1, 1]}, digest: 2.5}
    return [
        {"worker_id": "w-1", "scores": {name: 1, "é": 0, "AB" * 20: True}, "tags": tags},
        {
            "worker_id": "w-2",
            "scores": {digest: [1, 0]},
            "evidence": ["m"],
            "metadata": {"a": 1e-5},
        },
        make_fields(scores=metrics, tags=tags, evidence={"test_case": ["x"], "prompt": [name]}),
        {"worker_id": "w-4", "scores": {digest: 0.1 + 0.2}, "tags": {digest: {"repo": "a"}}},
    ]


def make_declared_fields() -> list[dict[str, Any]]:
    """Return records of the versions 5, 6 and 7. The fixture files hold these."""
    return [
        make_fields(trial="seed-3", metadata={"a": 1}),
        {"worker_id": "w-1", "trial": "époque 2", "retry": MAX_RETRY, "scores": {"a": 1, "b": 0}},
        {"worker_id": "w-2", "retry": 1, "scores": {"a": [None, 0.5]}, "lineage": ["root"]},
    ]


def make_roster() -> list[Any]:
    """Return a roster with every form of entry. The fixture files hold it."""
    tests, tags = ["a", make_digest(0)], {"a": {"repo": "x"}}
    return [
        "w-0",
        {"worker_id": "w-1", "tests": tests, "repeats": 3, "lineage": ["root"], "tags": tags},
        {"trial": "seed-1", "tests": tests},
        {"worker_id": "w-2", "trial": "seed-1", "tests": ["a", "é"]},
    ]


def make_full_size_fields(shape: str, rng: random.Random) -> dict[str, Any]:
    """Return a record of 200 IDs. `shape` is one of `FULL_SIZE_SHAPES`."""
    generate_id = {
        "sha256": lambda: rng.randbytes(32).hex(),
        "prefixed": lambda: "sha256:" + rng.randbytes(32).hex(),
        "sha1": lambda: rng.randbytes(20).hex().upper(),
        "uuid": lambda: str(uuid.UUID(bytes=rng.randbytes(16))),
        "base64": lambda: base64.b64encode(rng.randbytes(32)).decode(),
        "paths": lambda: f"tests/{'módulo/' * rng.randrange(30)}test_{rng.randrange(10**6)}[中]",
    }.get(shape, lambda: f"{rng.choice(['django', 'sympy', 'shapely'])}-{rng.randrange(10**9)}")
    ids = [generate_id() for _ in range(200)]
    generate_score = {
        "pass-fail": lambda: rng.choice([0, 1, True, False, 1.0]),
        "graded": lambda: rng.random() * 10 ** rng.randrange(-3, 3),
        "metrics": lambda: {"ok": rng.choices([0, 1, None], k=3), "cost": round(rng.random(), 4)},
    }.get(shape)
    declaration = {
        "trial": rng.choice([None, "seed-3", 'é "1"' * rng.randrange(1, 100)]),
        "retry": rng.choice([0, 0, 1, rng.randrange(MAX_RETRY)]),
    }
    declaration = {name: value for name, value in declaration.items() if value}
    if generate_score is None:
        values = [rng.random(), 1e-5, -7, 'line\n"é😀', None, [True, {"b": 1, "a": {}}]]
        metadata = {f"key-{rng.random()}": rng.choice(values) for _ in range(50)}
        return make_fields(evidence={"test_case": ids}, metadata=metadata, **declaration)
    tags = {id_: {"repo": id_.split("-")[0], "level": rng.choice("12")} for id_ in sorted(ids)}
    scores = {id_: generate_score() for id_ in ids}
    return {"worker_id": "w", **declaration, "scores": scores, "tags": tags}


_names = st.text(min_size=1, max_size=8)
_digests = st.integers(0, 20).map(make_digest) | st.integers(0, 300).map("{:064x}".format)
_ids = st.one_of(
    _digests,
    _digests,
    _digests.map(str.upper),
    st.tuples(st.sampled_from(["sha256:", "SHA256:", " ", "0x", "x"]), _digests).map("".join),
    _digests.map(lambda digest: digest[:-1] + "g"),
    _digests.map(lambda digest: digest[:40]),
    _names,
)
_id_lists = st.lists(_digests, min_size=1, max_size=50) | st.lists(_ids, min_size=1, max_size=8)
_json_values = st.recursive(
    st.none()
    | st.booleans()
    | st.integers(-(2**70), 2**70)
    | st.floats(allow_nan=False, allow_infinity=False)
    | _ids,
    lambda values: st.lists(values, max_size=3) | st.dictionaries(_names, values, max_size=3),
    max_leaves=4,
)
_unscored_fields = st.fixed_dictionaries(
    {
        "worker_id": _ids,
        "estimate": st.floats(-1e30, 1e30) | st.integers(-(10**29), 10**29),
        "precision": st.floats(1e-60, 1e60) | st.integers(1, 10**59),
        "sample_count": st.integers(1, 10**12) | st.integers(1, 1000).map(float),
        "evidence": _id_lists
        | st.dictionaries(st.sampled_from(list(KIND_MASKS)), _id_lists, min_size=1),
    },
    optional={
        "lineage": st.lists(_ids, max_size=3),
        "trial": st.none() | _ids,
        "retry": st.none() | st.integers(0, 3).map(float) | st.integers(0, MAX_RETRY),
        "metadata": st.none()
        | st.dictionaries(
            st.sampled_from(["evidence", "test_case"]) | _names, _json_values, max_size=3
        ),
    },
)
_scores = st.booleans() | st.integers(0, 1) | st.floats(-1e30, 1e30) | st.floats(0, 1) | st.none()
_repeats = _scores | st.lists(_scores, min_size=1, max_size=4)
_labels = st.sampled_from(["score", "cost", "é", 'a"\0'])


@st.composite
def _generate_scored_fields(draw: st.DrawFn) -> dict[str, Any]:
    fields = draw(_unscored_fields)
    for field in draw(
        st.sets(st.sampled_from(["estimate", "precision", "sample_count", "evidence"]))
    ):
        del fields[field]
    ids = draw(
        st.lists(
            _ids,
            min_size=1,
            max_size=20,
            unique_by=lambda id_: resolve_id(unicodedata.normalize("NFC", id_))[0],
        )
    )
    values = draw(
        st.sampled_from(
            [_scores, _repeats, _repeats | st.dictionaries(_labels, _repeats, min_size=1)]
        )
    )
    tags = st.dictionaries(st.sampled_from(ids), st.dictionaries(_labels, st.text(max_size=3)))
    return fields | {"scores": {id_: draw(values) for id_ in ids}, "tags": draw(st.none() | tags)}


valid_fields = _unscored_fields | _generate_scored_fields()
