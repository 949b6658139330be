"""The parameters of a synthetic run. This module loads no NumPy."""

from typing import Literal

import msgspec

from forkline.errors import InvalidRequestError
from forkline.records.record_limits import MAX_IDS_PER_RECORD

EvidencePattern = Literal["shared", "inherited", "zipf", "distinct"]
ScoreType = Literal["none", "pass-fail", "graded"]
MAX_DEPTH = 6


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """What the workers measure. The records are a function of these fields alone.

    Each evidence ID has one Gaussian score, the same for every worker that uses it, and a worker
    reports the mean over its IDs. `overlap` is the fraction of a worker's IDs that `pattern`
    draws; the others are private to the worker:

    - shared: the same IDs for all workers.
    - inherited: an equal number from each ancestor, the root included.
    - zipf: from a catalog in which popularity falls as rank ** -`zipf_exponent`.
    - distinct: none, whatever `overlap` is.

    With a `score_type`, a worker reports each test's scores instead of their mean. A test passes
    if its Gaussian score is above the threshold that makes the pass rate `true_value`.
    """

    worker_count: int = 40_000
    ids_per_record: int = 200
    pattern: EvidencePattern = "shared"
    overlap: float = 0.9
    zipf_exponent: float = 1.0
    depth: int = MAX_DEPTH  # length of a lineage; 1 makes every worker a child of the root
    branch_count: int = 16  # children of the root
    skew: float = 0.0  # branch sizes fall as rank ** -skew
    true_value: float = 0.7
    score_stddev: float = 0.4
    fork_effect_stddev: float = 0.0  # a shift of each branch that its precision does not report
    score_type: ScoreType = "none"
    noise_fraction: float = 0.0  # of a score's variance, drawn again at each attempt of a test
    repeat_count: int = 1  # attempts of each test by one worker
    tag_count: int = 0  # values of the tag `repo`; 0 sends no tags
    reexecution_fraction: float = 0.05
    divergence_fraction: float = 0.2  # of re-executions: fresh private IDs instead of a copy
    late_worker_count: int = 20  # in addition to `worker_count`; they report after the seal
    seed: int = 0

    def __post_init__(self) -> None:
        _check_ranges(
            self,
            worker_count=(1, 10**8),
            ids_per_record=(1, MAX_IDS_PER_RECORD),
            overlap=(0, 1),
            zipf_exponent=(0, 10),
            depth=(1, MAX_DEPTH),
            branch_count=(1, 10**6),
            skew=(0, 10),
            true_value=(-1e12, 1e12),
            score_stddev=(1e-12, 1e12),
            fork_effect_stddev=(0, 1e12),
            noise_fraction=(0, 1),
            repeat_count=(1, 100),
            tag_count=(0, 10**4),
            reexecution_fraction=(0, 1),
            divergence_fraction=(0, 1),
            late_worker_count=(0, 10**6),
            seed=(0, 2**63 - 1),
        )
        if self.score_type == "pass-fail" and not 0 < self.true_value < 1:
            raise InvalidRequestError(
                f"true_value must be between 0 and 1 for pass-fail scores, got {self.true_value!r}"
            )
        for name, default in ("noise_fraction", 0), ("repeat_count", 1), ("tag_count", 0):
            if self.score_type == "none" and getattr(self, name) != default:
                raise InvalidRequestError(
                    f"{name} is {getattr(self, name)!r}, which needs pass-fail or graded scores"
                )

    @property
    def reexecution_count(self) -> int:
        return round(self.worker_count * self.reexecution_fraction)

    @property
    def execution_count(self) -> int:
        """The number of records sent before the seal, copies included."""
        return self.worker_count + self.reexecution_count


class Traffic(msgspec.Struct, frozen=True, kw_only=True):
    """How the records are sent. It cannot change the result."""

    process_count: int = 2
    concurrency: int = 32  # requests in flight from each process
    batch_size: int = 1  # records in a request; a real sandbox sends one
    straggler_fraction: float = 0.01
    straggler_delay_seconds: float = 0.5  # after the last prompt record of the same process

    def __post_init__(self) -> None:
        _check_ranges(
            self,
            process_count=(1, 1024),
            concurrency=(1, 10_000),
            batch_size=(1, 10_000),
            straggler_fraction=(0, 1),
            straggler_delay_seconds=(0, 3600),
        )


def _check_ranges(parameters: object, **ranges: tuple[float, float]) -> None:
    for name, (minimum, maximum) in ranges.items():
        value = getattr(parameters, name)
        if not minimum <= value <= maximum:
            raise InvalidRequestError(f"{name} must be from {minimum} to {maximum}, got {value!r}")
