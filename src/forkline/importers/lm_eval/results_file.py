"""The results file that lm-evaluation-harness writes beside its samples files."""

import gzip
import json
import math
import re
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from forkline.errors import InvalidRecordError
from forkline.importers.lm_eval.run_settings import ResultsDocument, get_model
from forkline.importers.model.imported_log import (
    ManifestEntry,
    ReportedGroup,
    convert_score,
    hash_content,
)

_SAMPLES_FILE_NAME = re.compile(
    r"(?:samples_(?=.))?(?P<task>.*?)(?:_(?P<date>\d{4}-\d\d-\d\dT[\d.:-]+?))?(?:\.jsonl?)?(?:\.gz)?",
    re.DOTALL,
)


@dataclass(frozen=True)
class TaskResults:
    """What the file name and the results file say about the task of one samples file."""

    task: str | None = None
    is_task_certain: bool = False  # False if `task` is only the stem of a renamed file
    file_name: str = ""  # of the results file
    document: ResultsDocument = field(default_factory=ResultsDocument)

    def get_score(self, metric: str, filter_name: str, task: str | None = None) -> float | None:
        """Return the reported score of this task, or of the task or group named `task`."""
        scores = self.document.results.get(task or self.task or "", {})
        score = convert_score(scores.get(f"{metric},{filter_name}", scores.get(metric)), {})
        return None if score is None or math.isnan(score) else score

    def reports_nan(self, metric: str, filter_name: str) -> bool:
        """Return whether the task's score is NaN, as is a plain mean over a sample with NaN."""
        scores = self.document.results.get(self.task or "", {})
        return str(scores.get(f"{metric},{filter_name}")) == "nan"

    def get_sample_count(self) -> int:
        """Return the number of documents that the harness evaluated, or 0 if it is unknown."""
        return self.document.sample_counts.get(self.task or "", {}).get("effective") or 0

    def list_filters(self) -> list[str]:
        """Return the task's filters in the order in which the harness wrote their samples."""
        keys = self.document.results.get(self.task or "", {})
        return list(dict.fromkeys(key.partition(",")[2] for key in keys if "," in key))

    def list_groups(self, metric: str, filter_name: str) -> list[ReportedGroup]:
        """Return the groups that have a score."""
        groups = []
        for name, subtasks in self.document.group_subtasks.items():
            if subtasks and (score := self.get_score(metric, filter_name, name)) is not None:
                groups.append(ReportedGroup(name, _find_leaf_tasks(self.document, name), score))
        return groups


def _find_leaf_tasks(
    document: ResultsDocument, name: str, ancestors: frozenset[str] = frozenset()
) -> frozenset[str]:
    subtasks = set(document.group_subtasks.get(name, ())) - ancestors - {name}
    leaves = [_find_leaf_tasks(document, subtask, ancestors | {name}) for subtask in subtasks]
    return frozenset().union(*leaves) if leaves else frozenset([name])


def _read_document(path: Path) -> ResultsDocument:
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    try:
        # The harness writes NaN, which only the standard library's parser accepts.
        return msgspec.convert(json.loads(data), ResultsDocument)
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"the results file {path} is not readable: {error}") from None


def _parse_file_name(path: Path) -> tuple[str, str | None]:
    """Return the task, or whatever stands in its position, and the date."""
    match = _SAMPLES_FILE_NAME.fullmatch(path.name)
    assert match is not None
    return match["task"], match["date"]


def build_manifest_keys(results_name: str, task: str) -> tuple[str, str]:
    """Return the `keys` of a `ManifestEntry`."""
    return hash_content([results_name, task])[:16], hash_content(task)[:16]


def read_manifest(path: Path) -> list[ManifestEntry]:
    """Return the tasks of the results file `path`, or none if another program wrote it."""
    try:
        document = _read_document(path)
    except InvalidRecordError:
        if path.name.startswith("results_") and _parse_file_name(path)[1]:
            raise
        return []
    groups = [_find_leaf_tasks(document, name) for name in document.group_subtasks]
    tasks = frozenset(document.sample_counts or document.configs).union(*groups)
    paths = path.parent.glob(f"[!.]*{_parse_file_name(path)[1] or ''}.json*")
    present_tasks = {_match_task(item, document) for item in paths if item != path}
    model = get_model(document)
    return [
        ManifestEntry(task, model, build_manifest_keys(path.name, task), task in present_tasks)
        for task in sorted(tasks)
    ]


def _match_task(path: Path, document: ResultsDocument) -> str | None:
    """Return the task of the file `path`. Release 0.4.2 names it `{model_args}_{task}.jsonl`."""
    if (stem := _parse_file_name(path)[0]) in document.results:
        return stem
    tasks = [name for name in document.results if not document.group_subtasks.get(name)]
    if matches := [name for name in tasks if f"_{stem}".endswith(f"_{name}")]:
        return max(matches, key=len)
    is_only_file = len(tasks) == 1 and list(path.parent.glob("*.jsonl*")) == [path]
    return tasks[0] if is_only_file else None


def find_task_results(path: Path | None) -> TaskResults:
    """Return the results of the samples file `path`, from the results file of the same run."""
    if path is None or not path.is_file():
        return TaskResults()
    stem, date = _parse_file_name(path)
    # The files of one run have the same date in their names. --output_path may rename `results`.
    patterns = [f"*_{date}.json", "results.json"] if date else ["results*.json"]
    for pattern in patterns:
        candidates = [*path.parent.glob(pattern)] or path.parent.glob(f"{pattern}.gz")
        paths = [item for item in candidates if not item.match("samples_*")]
        documents = {item: _read_document(item) for item in paths if item != path}
        matches = [
            TaskResults(task, True, item.name, document)
            for item, document in documents.items()
            if (task := _match_task(path, document))
        ]
        if len(matches) == 1:
            return matches[0]
    return TaskResults(stem if path.name.startswith("samples_") else None, date is not None)
