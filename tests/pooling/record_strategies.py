"""Hypothesis strategies for small record sets with dense overlap."""

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st

from forkline.records.record_layout import KIND_MASKS

PROPERTY_SETTINGS = settings(
    max_examples=60, derandomize=True, deadline=None, suppress_health_check=list(HealthCheck)
)

# Digests that differ in one byte of one word, and IDs that are not digests.
_IDS = [f"{value << shift:064x}" for shift in (0, 64, 128, 248) for value in (1, 2, 3)]
_id_lists = st.lists(st.sampled_from([*_IDS, "case-1", "größe"]), min_size=1, max_size=10)
# Lengths on both sides of the piece size and of each MessagePack string header.
_names = st.sampled_from(["a", "b", "é", "x" * 23, "x" * 24, "x" * 40, "x" * 39 + "y", "z" * 300])

records = st.fixed_dictionaries(
    {
        "worker_id": _names,
        "estimate": st.floats(-10, 10),
        "precision": st.floats(0.01, 1e4),
        "sample_count": st.integers(1, 500),
        "evidence": _id_lists
        | st.dictionaries(st.sampled_from(list(KIND_MASKS)), _id_lists, min_size=1),
        "lineage": st.lists(_names, max_size=3) | st.just(["a"] * 17),
    },
    optional={"metadata": st.fixed_dictionaries({"attempt": st.integers(0, 20)})},
)
record_lists = st.lists(records, max_size=12)
fixed_kinds = st.sets(st.sampled_from(list(KIND_MASKS)), max_size=2).map(sorted)
