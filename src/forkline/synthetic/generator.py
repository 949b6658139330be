"""Synthetic records. Randomness is counter-based, so any process can generate any worker."""

import binascii
import math
from collections.abc import Iterator
from statistics import NormalDist
from typing import Any, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from forkline.synthetic.workload import Workload

Hashes: TypeAlias = NDArray[np.uint64]
Indexes: TypeAlias = NDArray[np.int64]
Scores: TypeAlias = NDArray[Any]

ZIPF_CATALOG_SIZE = 1_000_000
IDS_PER_CHUNK = 2**14  # keeps the temporary arrays in the CPU cache
_GOLDEN_GAMMA = np.uint64(0x9E3779B97F4A7C15)
_RECORD_TEMPLATE = b'{"worker_id":"worker-%d","lineage":[%b],%b}'
_MEAN_TEMPLATE = b'"estimate":%r,"precision":%r,"sample_count":%d,"evidence":{"test_case":[%b%b]}'


def _hash_counters(keys: Hashes, counters: Indexes | int) -> Hashes:
    """Return output number `counters` of the SplitMix64 streams `keys`, with broadcasting."""
    state = keys + np.array(counters + 1, ndmin=1).astype(np.uint64) * _GOLDEN_GAMMA
    state ^= state >> np.uint64(30)
    state *= np.uint64(0xBF58476D1CE4E5B9)
    state ^= state >> np.uint64(27)
    state *= np.uint64(0x94D049BB133111EB)
    state ^= state >> np.uint64(31)
    return state


def _to_uniform(hashes: Hashes) -> NDArray[np.float64]:
    """Map hashes to the open interval (0, 1)."""
    return ((hashes >> np.uint64(12)).astype(np.float64) + 0.5) * 2.0**-52


def _to_gaussian(keys: Hashes) -> NDArray[np.float64]:
    """Return one standard normal value for each key, by the Box-Muller transform."""
    radii = np.sqrt(-2 * np.log(_to_uniform(_hash_counters(keys, -2))))
    gaussians: NDArray[np.float64] = radii * np.cos(
        2 * np.pi * _to_uniform(_hash_counters(keys, -3))
    )
    return gaussians


def _compute_zipf_cdf(size: int, exponent: float) -> NDArray[np.float64]:
    cumulative = np.cumsum(np.arange(1.0, size + 1) ** -exponent)
    cdf: NDArray[np.float64] = cumulative / cumulative[-1]
    return cdf


class RecordGenerator:
    """Generates the records of a workload as JSON. An execution is a row (worker, attempt).

    With `reports_means`, the workers of a scored workload report only the means of their scores.
    """

    def __init__(self, workload: Workload, *, reports_means: bool = False) -> None:
        self._workload = workload
        self._reports_means = reports_means or workload.score_type == "none"
        keys = np.random.SeedSequence(workload.seed).generate_state(6, np.uint64).reshape(6, 1)
        self._catalog_key, self._draw_key, self._private_key, self._fork_key = keys[:4]
        self._effect_key, self._noise_key = keys[4:]
        drawn_fraction = 0.0 if workload.pattern == "distinct" else workload.overlap
        self._drawn_count = round(drawn_fraction * workload.ids_per_record)
        # IDs that every worker holds are scored and formatted once.
        common_count = self._drawn_count if workload.pattern == "shared" else 0
        common_evidence = _hash_counters(self._catalog_key, np.arange(common_count))[None]
        self._common_gaussians = _to_gaussian(common_evidence)
        self._common_names = self._name_tests(common_evidence[0])
        self._common_ids = _format_ids(common_evidence).tobytes()
        self._common_ids += b"," if 0 < common_count < workload.ids_per_record else b""
        catalog_size = ZIPF_CATALOG_SIZE if workload.pattern == "zipf" else 1
        self._catalog_cdf = _compute_zipf_cdf(catalog_size, workload.zipf_exponent)
        branch_cdf = _compute_zipf_cdf(workload.branch_count, workload.skew)
        self._branch_starts = np.rint(np.r_[0, branch_cdf] * workload.worker_count).astype(np.int64)
        largest_branch_size = int(np.diff(self._branch_starts).max())
        self._fanout = max(2, math.ceil(largest_branch_size ** (1 / max(1, workload.depth - 1))))

    def plan_executions(self) -> Indexes:
        """Return the executions that report before the seal, copies included, in sending order."""
        workload = self._workload
        rng = np.random.default_rng(workload.seed)
        reexecuted = rng.choice(workload.worker_count, workload.reexecution_count, replace=False)
        executions = np.zeros((workload.execution_count, 2), np.int64)
        executions[:, 0] = np.r_[np.arange(workload.worker_count), reexecuted]
        divergent_count = round(len(reexecuted) * workload.divergence_fraction)
        executions[workload.worker_count :][:divergent_count, 1] = 1
        return rng.permutation(executions)

    def plan_late_executions(self) -> Indexes:
        """Return the executions that report after the seal."""
        workers = self._workload.worker_count + np.arange(self._workload.late_worker_count)
        return np.column_stack([workers, np.zeros_like(workers)])

    def generate_lines(self, executions: Indexes) -> Iterator[bytes]:
        """Yield the JSON record of each execution."""
        chunk_size = max(1, IDS_PER_CHUNK // self._workload.ids_per_record)
        for start in range(0, len(executions), chunk_size):
            yield from self._generate_chunk(*executions[start : start + chunk_size].T)

    def _generate_chunk(self, workers: Indexes, attempts: Indexes) -> Iterator[bytes]:
        workload = self._workload
        forks = self._compute_forks(workers)
        evidence = self._draw_evidence(workers, attempts, forks)
        branches = forks[:, 1] if workload.depth > 1 else workers
        execution_keys = _hash_counters(_hash_counters(self._noise_key, workers), attempts)
        scores = self._draw_scores(evidence, branches, execution_keys)
        lineage_template = b",".join([b'"snapshot-%d"'] + [b'"fork-%d"'] * (workload.depth - 1))
        format_fields = self._format_means if self._reports_means else self._format_scores
        for worker, path, fields in zip(
            workers.tolist(), forks.tolist(), format_fields(evidence, scores), strict=True
        ):
            yield _RECORD_TEMPLATE % (worker, lineage_template % tuple(path), fields)

    def _draw_scores(self, evidence: Hashes, branches: Indexes, execution_keys: Hashes) -> Scores:
        """Return the scores by execution, test (the common ones first) and repeat."""
        workload = self._workload
        common = np.broadcast_to(self._common_gaussians, (len(evidence), len(self._common_names)))
        gaussians = np.hstack([common, _to_gaussian(evidence)])[:, :, None]
        shape = (*gaussians.shape[:2], workload.repeat_count)
        if workload.noise_fraction:
            counters = np.arange(shape[1] * shape[2]).reshape(shape[1:])
            noise = _to_gaussian(_hash_counters(execution_keys[:, None, None], counters))
            fraction = workload.noise_fraction
            gaussians = math.sqrt(1 - fraction) * gaussians + math.sqrt(fraction) * noise
        effects = workload.fork_effect_stddev * _to_gaussian(
            _hash_counters(self._effect_key, branches)
        )
        errors = np.broadcast_to(workload.score_stddev * gaussians + effects[:, None, None], shape)
        if workload.score_type != "pass-fail":
            return workload.true_value + errors
        stddev = math.hypot(workload.score_stddev, workload.fork_effect_stddev)
        return (errors > -stddev * NormalDist().inv_cdf(workload.true_value)).astype(np.int64)

    def _format_means(self, evidence: Hashes, scores: Scores) -> Iterator[bytes]:
        workload = self._workload
        variance = workload.score_stddev**2
        if workload.score_type == "pass-fail":
            variance = workload.true_value * (1 - workload.true_value)
        id_count, estimates = workload.ids_per_record, scores.mean(axis=(1, 2)).tolist()
        for estimate, ids in zip(estimates, _format_ids(evidence), strict=True):
            fields = (estimate, id_count / variance, id_count, self._common_ids, ids.data)
            yield _MEAN_TEMPLATE % fields

    def _format_scores(self, evidence: Hashes, scores: Scores) -> Iterator[bytes]:
        rows = (scores if self._workload.repeat_count > 1 else scores[:, :, 0]).tolist()
        for keys, row in zip(evidence, rows, strict=True):
            names = self._common_names + self._name_tests(keys)
            fields: dict[str, object] = {"scores": dict(zip(names, row, strict=True))}
            if self._workload.tag_count:
                fields["tags"] = {name: {"repo": name.partition("__")[0]} for name in names}
            yield msgspec.json.encode(fields)[1:-1]

    def _name_tests(self, keys: Hashes) -> list[str]:
        repo_count = self._workload.tag_count or 1
        return [f"repo-{key % repo_count}__task-{key:016x}" for key in keys.tolist()]

    def _compute_forks(self, workers: Indexes) -> Indexes:
        """Return each worker's ancestors from the root down, as indexes among their siblings."""
        depth = self._workload.depth
        # A late worker is a sibling of one that is on time.
        positions = workers % self._workload.worker_count
        branches = np.searchsorted(self._branch_starts, positions, side="right") - 1
        offsets = positions - self._branch_starts[branches]
        lower = [
            offsets // self._fanout ** (depth - level) % self._fanout for level in range(2, depth)
        ]
        return np.column_stack([np.zeros_like(workers), branches, *lower][:depth])

    def _draw_evidence(self, workers: Indexes, attempts: Indexes, forks: Indexes) -> Hashes:
        """Return each execution's evidence, except the common IDs, as a row of distinct keys."""
        columns = np.arange(self._drawn_count)
        if self._workload.pattern == "inherited":
            drawn = _hash_counters(
                self._hash_ancestors(forks)[:, columns % self._workload.depth], columns
            )
        elif self._workload.pattern == "zipf":
            draws = _to_uniform(
                _hash_counters(_hash_counters(self._draw_key, workers)[:, None], columns)
            )
            ranks = np.searchsorted(self._catalog_cdf, np.sort(draws, axis=1))
            # A repeated rank moves to the next free one.
            drawn = _hash_counters(
                self._catalog_key, np.maximum.accumulate(ranks - columns, axis=1) + columns
            )
        else:
            drawn = np.empty((len(workers), 0), np.uint64)
        private_keys = _hash_counters(_hash_counters(self._private_key, workers), attempts)
        private_columns = np.arange(self._workload.ids_per_record - self._drawn_count)
        return np.hstack([drawn, _hash_counters(private_keys[:, None], private_columns)])

    def _hash_ancestors(self, forks: Indexes) -> Hashes:
        """Return a key for each ancestor that depends on its whole path."""
        keys = [self._fork_key]
        for indexes in forks.T:
            keys.append(_hash_counters(keys[-1], indexes))
        # Hashed once more, so that an ancestor's evidence and its children use separate streams.
        return _hash_counters(np.column_stack(keys[1:]), -2)


def _format_ids(evidence: Hashes) -> NDArray[np.uint8]:
    """Return each row as comma-separated JSON strings that look like SHA-256 digests."""
    digests = _hash_counters(evidence[:, :, None], np.arange(4)).astype("<u8", copy=False)
    text = np.empty((*evidence.shape, 67), np.uint8)
    text[:, :, 0] = text[:, :, 65] = ord('"')
    text[:, :, 66] = ord(",")
    hex_digits = np.frombuffer(binascii.hexlify(digests.tobytes()), np.uint8)
    text[:, :, 1:65] = hex_digits.reshape(*evidence.shape, 64)
    return text.reshape(len(evidence), 67 * evidence.shape[1])[:, :-1]
