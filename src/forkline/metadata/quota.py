"""How much of its quota etcd uses, and the thresholds that apply before it is reached. No I/O.

At its quota etcd refuses every put, including those of a seal, a deletion and a node's start.
New runs are therefore refused earlier, while there is still headroom for those.
"""

import re
from typing import NamedTuple

WARNING_FRACTION = 0.8
HEADROOM_FRACTION = 0.05
MIN_HEADROOM_BYTES = 2**20
RAISE_QUOTA_ADVICE = "raise its --quota-backend-bytes (--etcd-quota-gib of `forkline cluster up`)"

# etcd's status call reports the quota only from 3.6 on, and these metrics exist in every version.
_METRIC_NAMES = (b"etcd_mvcc_db_total_size_in_use_in_bytes", b"etcd_server_quota_backend_bytes")


class StoreUsage(NamedTuple):
    used_bytes: int  # includes superseded revisions, until the next compaction
    quota_bytes: int

    @property
    def headroom_bytes(self) -> int:
        """The end of the quota, which new runs may not use."""
        return max(int(HEADROOM_FRACTION * self.quota_bytes), MIN_HEADROOM_BYTES)

    @property
    def has_headroom(self) -> bool:
        return self.used_bytes + self.headroom_bytes <= self.quota_bytes

    @property
    def needs_warning(self) -> bool:
        return self.used_bytes >= WARNING_FRACTION * self.quota_bytes

    def format_warning(self) -> str:
        return (
            f"etcd uses {self.used_bytes:,} of the {self.quota_bytes:,} bytes of its quota, and "
            f"new runs are refused above {max(self.quota_bytes - self.headroom_bytes, 0):,}; "
            f"delete runs, or {RAISE_QUOTA_ADVICE}"
        )


def parse_usage(exposition: bytes) -> StoreUsage | None:
    """Return None if the Prometheus `exposition` lacks a metric, or the quota is disabled."""
    values = []
    for name in _METRIC_NAMES:
        match = re.search(rb"^%s (\d+(?:\.\d+)?(?:e\+\d\d)?)$" % name, exposition, re.MULTILINE)
        if match is None:  # a disabled quota is negative
            return None
        values.append(int(float(match[1])))
    usage = StoreUsage(*values)
    return usage if usage.quota_bytes else None
