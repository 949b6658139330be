"""Builds the records that a run would have if its missing scores were all one value."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import compress
from typing import Any

import msgspec

from forkline.pooling.filling.placements import Position
from forkline.pooling.filling.reported_run import AbsentTest, ReportedRun, hash_keys
from forkline.records import canonical
from forkline.records.export import render_ndjson
from forkline.records.ingest import encode_mapping
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.score_summary import compute_precision, select_default_metric
from forkline.records.validation import DERIVED_FIELDS
from forkline.results import NO_CLUSTERS, Result
from forkline.schema import PoolingOptions

_Fields = dict[str, Any]


def build_unknown_tags(options: PoolingOptions) -> dict[str, str]:
    """Return the tags of tests that no record names: they are in the slice, and are one cluster."""
    tag = None if options.cluster_by == NO_CLUSTERS else options.cluster_by
    return ({tag: "missing cluster"} if tag else {}) | options.where


def _decode_record(stored: bytes) -> _Fields:
    fields: _Fields = msgspec.json.decode(render_ndjson(stored))
    fields.pop("metadata", None)
    for name in DERIVED_FIELDS[:3] if "scores" in fields else ():
        del fields[name]
    return fields


def _get_test_ids(fields: _Fields) -> list[str]:
    evidence = fields["evidence"]
    ids: list[str] = (
        evidence.setdefault("test_case", []) if isinstance(evidence, dict) else evidence
    )
    return ids


@dataclass(frozen=True)
class RecordFiller:
    """Fills `run`, whose `result` has a `score_range`, at the lowest (0) or highest (1) `end`."""

    run: ReportedRun
    result: Result
    options: PoolingOptions
    end: int

    def add_tests(self, stored: bytes, tests: Sequence[AbsentTest], min_sample_count: int) -> bytes:
        """Return the record `stored` with `tests` too. A mean gains at least `min_sample_count`."""
        fields = _decode_record(stored)
        return self._encode_filled(fields, fields, tests, min_sample_count)

    def build_workers(
        self,
        positions: Sequence[Position],
        tests: Sequence[AbsentTest],
        has_same_overlap: bool,
        min_test_count: int,
    ) -> list[bytes]:
        """Return the records of a worker at each position, each as large as the largest.

        They divide `tests` among them. Their other tests are their own, or with `has_same_overlap`
        first those that the largest worker shares. Each has at least `min_test_count`.
        """
        run, records = self.run, []
        largest = run.workers[run.sizes.index(max(run.sizes))].records
        templates = list(map(_decode_record, largest))
        tags = {key: value for item in templates for key, value in item.get("tags", {}).items()}
        kept_ids = self._list_shared_ids(largest) if has_same_overlap else set()
        ids = sorted({key for item in templates for key in _get_test_ids(item)})
        added_ids = [f"missing test {n}" for n in range(min_test_count - len(ids)) if ids]
        if kept_ids.issuperset(ids):
            kept_ids.update(added_ids)
        ids = sorted(ids + added_ids, key=kept_ids.__contains__)
        own_tags = {} if has_same_overlap else build_unknown_tags(self.options)
        contexts = {index: self._read_context(index) for index in {item[1] for item in positions}}
        for number, (lineage, worker_index) in enumerate(positions):
            name = f"missing worker {number} at end {self.end}"
            replacements = {
                key: AbsentTest(
                    key if key in kept_ids else f"{name}/{n}", tags.get(key, {}) | own_tags
                )
                for n, key in enumerate(ids)
            } | dict(zip(ids, tests[number :: len(positions)], strict=False))
            context = {
                kind: [key or f"{name}/{kind}/{n}" for n, key in enumerate(keys)]
                for kind, keys in contexts[worker_index].items()
            }
            for template in templates:
                evidence = dict(context) if isinstance(template["evidence"], dict) else []
                own = [replacements[key] for key in _get_test_ids(template)]
                own += [replacements[key] for key in added_ids if template is templates[-1]]
                if not own and not (has_same_overlap and context):
                    evidence = {
                        kind: [f"{name}/{kind}/{n}" for n in range(len(keys))]
                        for kind, keys in template["evidence"].items()
                    }
                fields = {"worker_id": name, "lineage": list(lineage), "evidence": evidence}
                records.append(self._encode_filled(fields, template, own))
        return records

    def _list_shared_ids(self, records: Sequence[bytes]) -> set[str]:
        return {
            key
            for item in map(canonical.split_sections, records)
            for key in compress(
                canonical.decode_ids(item), self.run.find_shared(hash_keys(item.keys))
            )
        }

    def _read_context(self, worker_index: int) -> dict[str, list[str | None]]:
        """Return a worker's IDs other than tests, by kind. A private one is None."""
        stored = self.run.workers[worker_index].records[0]
        evidence, shared_ids = _decode_record(stored)["evidence"], self._list_shared_ids([stored])
        return {
            kind: [key if key in shared_ids else None for key in keys]
            for kind, keys in (evidence.items() if isinstance(evidence, dict) else ())
            if kind != "test_case"
        }

    def _encode_filled(
        self,
        fields: _Fields,
        template: _Fields,
        tests: Sequence[AbsentTest],
        min_sample_count: int = 0,
    ) -> bytes:
        """Add `tests` to `fields`, each with as many samples as a test of `template` has."""
        assert self.result.score_range
        value, ids = self.result.score_range[self.end], [test.test_id for test in tests]
        if "scores" in template:
            filled = dict.fromkeys(ids, self._build_scores(template["scores"], value))
            fields["scores"] = fields.get("scores", {}) | filled
            tags = {test.test_id: test.tags for test in tests if test.tags}
            fields |= {"tags": fields.get("tags", {}) | tags} if tags else {}
        else:
            ratio = max(1, len(ids)) / max(1, len(_get_test_ids(template)))
            added_count = max(1, min_sample_count, round(template["sample_count"] * ratio))
            fields |= self._combine_means(fields, added_count)
            _get_test_ids(fields).extend(ids)
        return encode_mapping(fields)

    def _build_scores(self, scores: _Fields, value: float) -> object:
        """Return the scores of a filled test, with as many repeats as any test of `scores`."""
        metric, repeats = self.result.metric or self.options.metric, list(scores.values())
        if has_names := isinstance(repeats[0], dict):
            metric = metric or select_default_metric(sorted(set[str]().union(*repeats)))
            repeats = [item.get(metric) for item in repeats]
        count = max((len(item) for item in repeats if type(item) is list), default=1)
        filled = [value] * count if count > 1 else value
        return {metric: filled} if has_names or metric not in (None, DEFAULT_METRIC) else filled

    def _combine_means(self, fields: _Fields, added_count: int) -> _Fields:
        """Return the mean of `fields`, if any, and of `added_count` filled samples."""
        assert self.result.score_range
        (lowest, highest), value = self.result.score_range, self.result.score_range[self.end]
        present_count, mean = fields.get("sample_count", 0), fields.get("estimate", value)
        count = present_count + added_count
        total = present_count * mean + added_count * value
        squares = present_count * (present_count - 1) / fields.get("precision", 1)
        squares += present_count * added_count / count * (mean - value) ** 2
        is_pass_fail, width = self.result.score_model == "pass_fail", highest - lowest
        spread = width if squares else 0.0
        return {
            "estimate": min(max(total / count, lowest), highest),
            "precision": compute_precision(count, total, squares, spread, is_pass_fail, width),
            "sample_count": count,
        }
