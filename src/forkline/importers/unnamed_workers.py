"""Workers whose IDs are derived from their files, so that IDs and jobs may not correspond."""

import sys
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import groupby


@dataclass
class _Shard:
    worker_ids: set[str] = field(default_factory=set)
    test_ids: set[str] = field(default_factory=set)
    table_count: int = 0  # the most that one command read; 0 for logs
    trial_hashes: set[str] = field(default_factory=set)

    def may_be_part_of(self, other: "_Shard") -> bool:
        """Return whether this may be an interrupted execution of the job of `other`."""
        trials, other_trials = self.trial_hashes, other.trial_hashes
        is_other_job = trials and other_trials and trials.isdisjoint(other_trials)
        return not is_other_job and self.test_ids < other.test_ids


class UnnamedWorkers:
    """Collects the imported records that have a `shard_hash`."""

    def __init__(self) -> None:
        self._shards: dict[str, _Shard] = defaultdict(_Shard)

    def add_record(
        self,
        shard_hash: str,
        worker_id: str,
        test_ids: Iterable[str],
        table_count: int,
        trial_hashes: Iterable[str],
    ) -> None:
        """Add a record. `table_count` is that of its description, or 0 unless it is a table's."""
        shard = self._shards[shard_hash]
        shard.worker_ids.add(worker_id)
        shard.trial_hashes.update(trial_hashes)
        shard.test_ids.update(map(sys.intern, test_ids))
        shard.table_count = max(shard.table_count, table_count)

    def list_possible_reruns(self) -> list[tuple[str, str]]:
        """Return each surplus worker, with one of the same shard or of a superset of its tests."""
        pairs: list[tuple[str, str]] = []
        larger_by_test: dict[str, list[_Shard]] = defaultdict(list)
        shards = sorted(self._shards.values(), key=lambda shard: -len(shard.test_ids))
        for _, group in groupby(shards, key=lambda shard: len(shard.test_ids)):
            for shard in (equally_large := list(group)):
                first_id, *other_ids = sorted(shard.worker_ids)
                pairs += [(first_id, other_id) for other_id in other_ids]
                candidates = (larger_by_test.get(test_id, []) for test_id in shard.test_ids)
                for larger in min(candidates, key=len, default=[]):
                    if shard.may_be_part_of(larger):
                        pairs.append((first_id, min(larger.worker_ids)))
                        break
            for shard in equally_large:
                for test_id in shard.test_ids:
                    larger_by_test[test_id].append(shard)
        return pairs

    def find_unchecked_tables(self) -> list[str]:
        """Return the workers of a shard whose tables no one command has checked for copies."""
        for shard in self._shards.values():
            if 0 < shard.table_count < len(shard.worker_ids):
                return sorted(shard.worker_ids)
        return []
