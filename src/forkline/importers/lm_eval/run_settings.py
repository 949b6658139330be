"""The settings that a results file of lm-evaluation-harness records.

Each separates two runs, unless a list here says that it cannot change the expected score of a
document. So a setting that a later release of the harness adds to a configuration separates them.
"""

import json
import re
from collections.abc import Mapping
from typing import Any

import msgspec

_MODEL_ARGUMENTS = ("pretrained", "model", "path", "engine", "revision", "peft", "delta")
_WEIGHTS_ARGUMENT = re.compile(
    r"(lora|adapter|checkpoint|ckpt|gguf|model)_.*(path|dir|file|name)|adapter|subfolder"
)
# These choose the documents, or say where and how fast a model runs. The numeric precision and
# the limits of length are not among them.
_NEUTRAL_ARGUMENT = re.compile(
    r"(.*_)?seed|device(s|_map)?|(max_)?batch_sizes?|(tensor|data|pipeline)_parallel_size"
    r"|parallelize|gpus|gpu_memory_utilization|max_(cpu_memory|memory_per_gpu)|offload_folder"
    r"|max_num_seqs|swap_space|enforce_eager|trust_remote_code|cache_dir|use_cache|max_retries"
    r"|timeout|num_concurrent|base_url|api_key|(auth_)?token|limit|bootstrap_iters"
)
_NEUTRAL_TASK_FIELDS = frozenset(
    ("task", "task_alias", "tag", "group", "group_alias", "unsafe_code", "config_source")
)
# These turn a response into a score. The options of a metric and of a filter are compared only if
# it is the selected one.
_SCORING_FIELDS = ("output_type", "doc_to_target", "doc_to_choice", "process_results", "repeats")
_NESTED_FIELDS = ("metric_list", "filter_list", "generation_kwargs", "metadata", "num_fewshot")
# The harness writes a nested function as its repr, whose address differs in each process.
_MEMORY_ADDRESS = re.compile(r" at 0x[0-9a-fA-F]+")


class ResultsDocument(msgspec.Struct):
    """The fields of a results file that the importer reads."""

    results: dict[str, dict[str, Any]] = {}
    group_subtasks: dict[str, list[str]] = {}
    configs: dict[str, dict[str, Any]] = {}
    versions: dict[str, Any] = {}
    shot_counts: dict[str, Any] = msgspec.field(default={}, name="n-shot")
    sample_counts: dict[str, dict[str, int | None]] = msgspec.field(default={}, name="n-samples")
    config: dict[str, Any] = {}
    date: Any = None  # the Unix time at which the run started
    model_name: str | None = None
    system_instruction_sha: str | None = None
    chat_template_sha: str | None = None
    fewshot_as_multiturn: Any = None
    max_length: Any = None
    eot_token_id: Any = None
    tokenizer_bos_token: Any = None
    tokenizer_eos_token: Any = None
    git_hash: Any = None
    lm_eval_version: Any = None
    transformers_version: Any = None


def _parse_arguments(arguments: object) -> dict[str, Any]:
    """Return an object, or the harness's text form of one: NAME=VALUE,NAME=VALUE."""
    if isinstance(arguments, dict):
        return arguments
    pairs = (item.strip().partition("=") for item in str(arguments or "").split(","))
    return {name: value for name, _, value in pairs if name}


def _remove_addresses(value: object) -> object:
    return json.loads(_MEMORY_ADDRESS.sub("", json.dumps(value)))


def _list_argument_groups(document: ResultsDocument, task: str) -> dict[str, dict[str, Any]]:
    config = dict(document.config)
    groups = {
        name: _parse_arguments(config.pop(name, None)) for name in ("model_args", "gen_kwargs")
    }
    generation_arguments = document.configs.get(task, {}).get("generation_kwargs")
    return groups | {"generation_kwargs": _parse_arguments(generation_arguments), "config": config}


def get_model(document: ResultsDocument) -> str | None:
    """Return the model's name, with its revision and adapter."""
    arguments = _parse_arguments(document.config.get("model_args"))
    keys = [*_MODEL_ARGUMENTS, *sorted(filter(_WEIGHTS_ARGUMENT.fullmatch, arguments))]
    parts = [str(arguments[key]) for key in keys if arguments.get(key) not in (None, "main")]
    return "@".join(parts) or document.model_name or document.config.get("model")


def get_settings(document: ResultsDocument, task: str) -> dict[str, object]:
    """Return what may change the responses: the model's arguments, the prompts and the software."""
    groups, task_config = _list_argument_groups(document, task), document.configs.get(task, {})
    # The harness copies the model's arguments into the metadata of each task.
    excluded_names = {*groups["model_args"], *_NEUTRAL_TASK_FIELDS, "version"}
    metadata = _parse_arguments(task_config.get("metadata"))
    groups["metadata"] = {name: metadata[name] for name in sorted(metadata.keys() - excluded_names)}
    settings: dict[str, object] = {
        f"{group}.{name}": _remove_addresses(str(value))
        for group, arguments in groups.items()
        for name, value in arguments.items()
        if value not in (None, "") and not _NEUTRAL_ARGUMENT.fullmatch(name)
        if not (group == "model_args" and name in _MODEL_ARGUMENTS)
    }
    for name, value in task_config.items():
        if name not in (*_NEUTRAL_TASK_FIELDS, *_SCORING_FIELDS, *_NESTED_FIELDS):
            is_dataset = name.startswith("dataset_") or name == "test_split"
            settings[f"{'dataset' if is_dataset else 'task'}.{name}"] = _remove_addresses(value)
    settings["num_fewshot"] = task_config.get("num_fewshot") or document.shot_counts.get(task) or 0
    settings["system_instruction"] = document.system_instruction_sha
    settings["chat_template"] = document.chat_template_sha
    settings["fewshot_as_multiturn"] = document.fewshot_as_multiturn or None
    for name in "max_length", "eot_token_id", "tokenizer_bos_token", "tokenizer_eos_token":
        settings[name] = getattr(document, name)
    for name in "git_hash", "lm_eval_version", "transformers_version":
        settings[f"environment.{name}"] = getattr(document, name)
    return settings


def _find_entries(task_config: Mapping[str, Any], field: str, key: str, name: str) -> list[Any]:
    """Return the entries of a list that have `name` under `key`, or all if none has."""
    entries = task_config.get(field) or []
    entries = entries if isinstance(entries, list) else [entries]
    return [item for item in entries if isinstance(item, dict) and item.get(key) == name] or entries


def get_scoring(document: ResultsDocument, task: str, filter_name: str) -> dict[str, object]:
    """Return what may change the score of a response, other than the metric's own options."""
    task_config = document.configs.get(task, {})
    versions = (
        _parse_arguments(task_config.get("metadata")).get("version"),
        document.versions.get(task),
    )
    fields = {name: task_config.get(name) for name in _SCORING_FIELDS} | {
        "version": sorted({str(item).removesuffix(".0") for item in versions if item is not None}),
        "filter_list": _find_entries(task_config, "filter_list", "name", filter_name),
    }
    return {f"task.{name}": _remove_addresses(value) for name, value in fields.items()}


def get_metric_options(document: ResultsDocument, task: str, metric: str) -> object:
    """Return the definition of `metric`, or None. A custom metric is listed as its source code."""
    entries = _find_entries(document.configs.get(task, {}), "metric_list", "metric", metric)
    return _remove_addresses(entries) or None


def get_seeds(document: ResultsDocument, task: str) -> dict[str, object]:
    """Return the seeds of the harness, the model and the generation."""
    return {
        f"{group}.{name}": str(value)
        for group, arguments in _list_argument_groups(document, task).items()
        for name, value in arguments.items()
        if name.endswith("seed") and value is not None
    }
