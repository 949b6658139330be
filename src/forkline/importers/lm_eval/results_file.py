"""The results file that lm-evaluation-harness writes beside its samples files."""

import gzip
import json
import math
import os
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec

from forkline.errors import InvalidRecordError
from forkline.importers.imported_log import AbsentTasks, ReportedGroup, convert_score

_SAMPLES_FILE_NAME = re.compile(
    r"(?:samples_(?=.))?(?P<task>.*?)(?:_(?P<date>\d{4}-\d\d-\d\dT[\d.:-]+?))?(?:\.jsonl?)?(?:\.gz)?",
    re.DOTALL,
)
_MODEL_ARGUMENTS = ("pretrained", "model", "path", "engine", "revision", "peft", "delta")
_WEIGHTS_ARGUMENT = re.compile(
    r"(lora|adapter|checkpoint|ckpt|gguf|model)_.*(path|dir|file|name)|adapter|subfolder"
)
# Arguments that say where and how fast a model runs. Any other may change its answers.
_RUNTIME_ARGUMENT = re.compile(
    r".*(seed|dtype|device|batch_size|parallel|memory|offload|cache_dir|retries|timeout|concurrent)"
    r".*|trust_remote_code|enforce_eager|max_num_seqs|swap_space|base_url|api_key|(auth_)?token"
)


def _parse_arguments(arguments: object) -> dict[str, Any]:
    """Return an object, or the harness's text form of one: NAME=VALUE,NAME=VALUE."""
    if isinstance(arguments, dict):
        return arguments
    pairs = (item.strip().partition("=") for item in str(arguments or "").split(","))
    return {name: value for name, _, value in pairs if name}


class _ResultsDocument(msgspec.Struct):
    results: dict[str, dict[str, Any]] = {}
    group_subtasks: dict[str, list[str]] = {}
    configs: dict[str, dict[str, Any]] = {}
    sample_counts: dict[str, dict[str, int | None]] = msgspec.field(default={}, name="n-samples")
    config: dict[str, Any] = {}
    model_name: str | None = None
    system_instruction_sha: str | None = None
    chat_template_sha: str | None = None


@dataclass(frozen=True)
class TaskResults:
    """What the file name and the results file say about the task of one samples file."""

    task: str | None = None
    is_task_certain: bool = False  # False if `task` is only the stem of a renamed file
    file_name: str = ""  # of the results file
    _document: _ResultsDocument = field(default_factory=_ResultsDocument)
    absent_tasks: AbsentTasks | None = None

    def get_score(self, metric: str, filter_name: str, task: str | None = None) -> float | None:
        """Return the reported score of this task, or of the task or group named `task`."""
        scores = self._document.results.get(task or self.task or "", {})
        score = convert_score(scores.get(f"{metric},{filter_name}", scores.get(metric)), {})
        return None if score is None or math.isnan(score) else score

    def get_sample_count(self) -> int:
        """Return the number of documents that the harness evaluated, or 0 if it is unknown."""
        return self._document.sample_counts.get(self.task or "", {}).get("effective") or 0

    def get_model(self) -> str | None:
        """Return the model's name, with its revision and adapter."""
        config = self._document.config
        arguments = _parse_arguments(config.get("model_args"))
        keys = [*_MODEL_ARGUMENTS, *sorted(filter(_WEIGHTS_ARGUMENT.fullmatch, arguments))]
        parts = [str(arguments[key]) for key in keys if arguments.get(key) not in (None, "main")]
        return "@".join(parts) or self._document.model_name or config.get("model")

    def get_settings(self) -> dict[str, object]:
        """Return the settings that may change the model's answers, if they are known."""
        document = self._document
        task_config = document.configs.get(self.task or "", {})
        groups = {
            "model_args": document.config.get("model_args"),
            "gen_kwargs": document.config.get("gen_kwargs"),
            "generation_kwargs": task_config.get("generation_kwargs"),
        }
        settings: dict[str, object] = {
            f"{group}.{name}": str(value)
            for group, arguments in groups.items()
            for name, value in _parse_arguments(arguments).items()
            if name not in _MODEL_ARGUMENTS and not _RUNTIME_ARGUMENT.fullmatch(name)
        }
        settings["num_fewshot"] = task_config.get("num_fewshot") or 0
        settings["system_instruction"] = document.system_instruction_sha
        settings["chat_template"] = document.chat_template_sha
        return settings if self.file_name else {}

    def get_seeds(self) -> dict[str, object]:
        """Return the seeds of the run."""
        return {name: value for name, value in self._document.config.items() if "seed" in name}

    def list_filters(self) -> list[str]:
        """Return the task's filters in the order in which the harness wrote their samples."""
        keys = self._document.results.get(self.task or "", {})
        return list(dict.fromkeys(key.partition(",")[2] for key in keys if "," in key))

    def list_groups(self, metric: str, filter_name: str) -> list[ReportedGroup]:
        """Return the groups that have a score."""
        groups = []
        for name, subtasks in self._document.group_subtasks.items():
            if subtasks and (score := self.get_score(metric, filter_name, name)) is not None:
                groups.append(ReportedGroup(name, _find_leaf_tasks(self._document, name), score))
        return groups


def _find_leaf_tasks(
    document: _ResultsDocument, name: str, ancestors: frozenset[str] = frozenset()
) -> frozenset[str]:
    subtasks = set(document.group_subtasks.get(name, ())) - ancestors - {name}
    leaves = [_find_leaf_tasks(document, subtask, ancestors | {name}) for subtask in subtasks]
    return frozenset().union(*leaves) if leaves else frozenset([name])


def _read_document(path: Path) -> _ResultsDocument:
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    try:
        # The harness writes NaN, which only the standard library's parser accepts.
        return msgspec.convert(json.loads(data), _ResultsDocument)
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"the results file {path} is not readable: {error}") from None


def _parse_file_name(path: Path) -> tuple[str, str | None]:
    """Return the task, or whatever stands in its position, and the date."""
    match = _SAMPLES_FILE_NAME.fullmatch(path.name)
    assert match is not None
    return match["task"], match["date"]


def _find_absent_tasks(
    results_path: Path, date: str | None, document: _ResultsDocument
) -> AbsentTasks | None:
    groups = [_find_leaf_tasks(document, name) for name in document.group_subtasks]
    if len(tasks := frozenset(document.sample_counts).union(*groups)) < 2:
        return None
    paths = results_path.parent.glob(f"*{date or ''}.json*")
    present = tasks & {_match_task(item, document) for item in paths}
    if not (absent := tasks - present):
        return None
    is_group_split = any(group & absent and group & present for group in groups)
    return AbsentTasks(Path(os.path.abspath(results_path)), absent, present, is_group_split)


def find_unsampled_tasks(path: Path) -> frozenset[str]:
    """Return the tasks of `path`, if it is a results file without any samples file."""
    try:
        document = _read_document(path)
    except InvalidRecordError:  # Another program's file can have such a name.
        return frozenset()
    paths = path.parent.glob(f"*{_parse_file_name(path)[1] or ''}.json*")
    if any(_match_task(item, document) for item in paths if item != path):
        return frozenset()
    return frozenset(document.sample_counts or document.configs)


def _match_task(path: Path, document: _ResultsDocument) -> str | None:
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
            TaskResults(task, True, item.name, document, _find_absent_tasks(item, date, document))
            for item, document in documents.items()
            if (task := _match_task(path, document))
        ]
        if len(matches) == 1:
            return matches[0]
    return TaskResults(stem if path.name.startswith("samples_") else None, date is not None)
