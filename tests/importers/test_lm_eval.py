"""The lm-evaluation-harness importer, on files that the harness writes with a scripted model."""

import json
import math
import random
import shutil

import datasets
import pytest
from lm_eval.api.model import LM
from lm_eval.api.task import ConfigurableTask
from lm_eval.evaluator import evaluate
from lm_eval.loggers import EvaluationTracker

from forkline.errors import ConflictError, InvalidRecordError, RunIncompleteError
from forkline.importers import FileSet, ImportOptions, read_records
from forkline.importers.checks.definition_checks import check_compared_scores
from forkline.records import Record
from tests.importers.harness_files import write_harness_output

FIRST_RESPONSE = {"function": "take_first"}
FILTERS = [
    {"name": "strict", "filter": [FIRST_RESPONSE]},
    {"name": "lenient", "filter": [{"function": "lowercase"}, FIRST_RESPONSE]},
]


class ScriptedModel(LM):
    def __init__(self, answers):
        super().__init__()
        self.answers = answers

    def generate_until(self, requests):
        return [self.answers[request.doc_id] for request in requests]

    loglikelihood = loglikelihood_rolling = None


@pytest.fixture
def write_samples(tmp_path_factory):
    """A function that runs the harness, and returns the samples file and the task's results.

    With `aggregations`, each answer is the JSON of a sample's values by metric.
    """

    def write(answers, filters=FILTERS[:1], aggregations=None, documents=None, task="scripted"):
        documents = documents or [
            {"question": f"é {task} {index}?", "answer": "yes"} for index in range(len(answers))
        ]
        config = {
            "task": task,
            "custom_dataset": lambda **_: {"test": datasets.Dataset.from_list(documents)},
            "test_split": "test",
            "num_fewshot": 0,
            "doc_to_text": "question",
            "doc_to_target": "answer",
            "metric_list": [{"metric": "exact_match"}],
            "filter_list": filters,
        }
        if aggregations:
            config["process_results"] = lambda _, responses: json.loads(responses[0])
            config["metric_list"] = [
                {"metric": name, "aggregation": aggregation, "higher_is_better": True}
                for name, aggregation in aggregations.items()
            ]
            answers = list(map(json.dumps, answers))
        tasks = {task: ConfigurableTask(config=config)}
        output = evaluate(ScriptedModel(answers), tasks, bootstrap_iters=0, log_samples=True)
        directory = tmp_path_factory.mktemp("harness")
        tracker = EvaluationTracker(output_path=str(directory / "results.json"))
        samples = output.pop("samples")
        tracker.save_results_aggregated(output, samples)
        tracker.save_results_samples(task, samples[task])
        return next(directory.glob("samples_*.jsonl")), output["results"][task]

    return write


@pytest.fixture
def write_values(write_samples):
    def write(values, aggregation, metric="m"):
        answers = [{metric: value} for value in values]
        path, results = write_samples(answers, aggregations={metric: aggregation})
        return path, results[f"{metric},strict"]

    return write


def import_samples(path, on_notice=lambda _: None, **options):
    (stored,) = read_records(path, ImportOptions(**options), on_notice)
    return Record.from_stored(stored)


def open_files(*paths, **options):
    return FileSet(paths, ImportOptions(**options), lambda _: None)


def count_tests(files):
    records = map(Record.from_stored, files.iterate_records())
    return len({test_id for record in records for test_id in record.scores})


def edit_rows(path, edit):
    rows = [json.loads(line) for line in path.read_bytes().splitlines()]
    edit(rows)
    path.write_text("\n".join(map(json.dumps, rows)))


def get_results_path(path):
    return next(path.parent.glob("results*.json"))


def edit_results(path, **fields):
    results_path = get_results_path(path)
    results_path.write_text(json.dumps(json.loads(results_path.read_bytes()) | fields))


def average_flags(lists):
    return sum(map(sum, lists)) / sum(map(len, lists))


def average_applicable(values):
    return sum(value for value in values if value != -1) / sum(value != -1 for value in values)


@pytest.mark.parametrize("has_filter_names", [True, False])
def test_each_filter_gives_the_score_of_the_harness(write_samples, has_filter_names):
    path, results = write_samples(["yes", "YES", "no", "yes"], FILTERS)
    if not has_filter_names:
        edit_rows(path, lambda rows: [(row.pop("filter"), row.pop("metrics")) for row in rows])
    with pytest.raises(InvalidRecordError, match=r"--filter.*'lenient', 'strict'"):
        import_samples(path)
    for name, expected in [("strict", 0.5), ("lenient", 0.75)]:
        record = import_samples(path, pytest.fail, filter=name)
        assert record.estimate == results[f"exact_match,{name}"] == expected
        assert record.sample_count == 4
    with pytest.raises(InvalidRecordError, match=r"--metric.*'exact_match'.*got 'acc'"):
        import_samples(path, filter="strict", metric="acc")


def test_every_mean_metric_is_imported_with_tags(write_samples):
    documents = [{"question": f"{i}?", "answer": "yes", "subject": "ab"[i % 2]} for i in range(4)]
    answers = [{"a": value, "b": 1, "c": value} for value in (0, 1, 1, 1)]
    aggregations = {"a": "mean", "b": "mean", "c": "median"}
    path, _ = write_samples(answers, aggregations=aggregations, documents=documents)
    diagnostics = []
    files = FileSet([path], ImportOptions(metric="b"), diagnostics.append)
    (record,) = map(Record.from_stored, files.iterate_records())
    assert (record.metrics, files.get_pooling_arguments()) == (["a", "b"], {"metric": "b"})
    assert "metric 'c' is not imported" in diagnostics[0]
    first_hash = json.loads(path.read_text().splitlines()[0])["doc_hash"]
    assert record.tags[first_hash] == {"subject": "a", "task": "scripted"}


@pytest.mark.parametrize(
    ("values", "aggregation", "expected"),
    [
        ([1, 0, math.nan, 1], "nanmean", 2 / 3),
        ([1, 0, -1, -1], average_applicable, 0.5),
        ([1, 0, -1, -1], "mean", -0.25),
        ([[True, True, False], [True], [False, True]], average_flags, 4 / 6),
        ([[True, False], [True, True]], average_flags, 0.75),
        ([[1, 1, 0], [1]], lambda lists: sum(sum(x) / len(x) for x in lists) / len(lists), 5 / 6),
        (["True", "0.5", "False"], lambda _: 0.5, 0.5),
    ],
    ids=["nanmean", "sentinel", "reward", "flags", "two-flags", "mean-of-lists", "text"],
)
def test_aggregation_gives_the_reported_score(write_values, values, aggregation, expected):
    path, reported_score = write_values(values, aggregation)
    assert import_samples(path).estimate == pytest.approx(reported_score) == expected
    assert open_files(path).gaps == []


@pytest.mark.parametrize(
    ("aggregation", "reported"),
    [
        ("median", "1"),
        (lambda values: 100 * sum(values) / len(values), "75"),
        ("perplexity", "0.47"),
    ],
    ids=["median", "percent", "perplexity"],
)
def test_other_aggregation_is_refused_with_both_numbers(write_values, aggregation, reported):
    path, _ = write_values([1, 1, 0, 1], aggregation)
    with pytest.raises(InvalidRecordError, match=rf"0\.75, .* is {reported}.*--ignore-reported"):
        import_samples(path)
    assert import_samples(path, ignore_reported_score=True).estimate == 0.75


@pytest.mark.parametrize(
    ("metric", "values", "aggregation"),
    [
        ("m", [[1, 1], [0, 1]], "f1"),
        ("m", [[-3.5, 2], [-1.5, 4]], "weighted_perplexity"),
        ("m", [["reference", "prediction"]] * 2, "chrf"),
        ("m", [{"prediction": "a"}] * 2, len),
        ("perplexity", [-1.5, -2], "perplexity"),
    ],
)
def test_corpus_level_metric_is_refused(write_values, metric, values, aggregation):
    path, _ = write_values(values, aggregation, metric)
    with pytest.raises(InvalidRecordError, match=f"line 1: {metric} must be a score"):
        import_samples(path, ignore_reported_score=True)
    get_results_path(path).unlink()
    with pytest.raises(InvalidRecordError, match=f"line 1: {metric} must be a score"):
        import_samples(path)


@pytest.mark.parametrize("aggregation", ["mean", "nanmean"])
def test_sample_without_a_score_is_null_unless_it_is_skipped(write_values, aggregation):
    path, _ = write_values([1, math.nan, 0], aggregation)
    diagnostics = []
    record = import_samples(path, diagnostics.append)
    assert {item["m"] for item in record.scores.values()} == {1, None, 0}
    assert diagnostics == [f"{path}: 1 of 3 samples have no m and count as missing, by doc_id: 1"]
    assert len(import_samples(path, score_values={"nan": None}).scores) == 2


def test_flags_are_clustered_by_document(write_values):
    path, _ = write_values([[True, True, False], [True]], average_flags)
    get_results_path(path).unlink()
    record = import_samples(path)
    assert (record.estimate, record.sample_count) == (0.75, 4)
    assert len({tags["document"] for tags in record.tags.values()}) == 2
    assert open_files(path).get_pooling_arguments()["cluster_by"] == "document"


def test_sentinel_without_a_results_file_must_be_declared(write_values):
    path, _ = write_values([1, 0, -1, -1], average_applicable)
    get_results_path(path).unlink()
    with pytest.raises(InvalidRecordError, match=r"-0\.25 with them and 0\.5 without.*=-1=skip"):
        import_samples(path)
    assert import_samples(path, score_values={"-1": None}).estimate == 0.5
    assert import_samples(path, score_values={"-1": -1.0}).estimate == -0.25


def test_files_over_the_same_documents_overlap(write_samples):
    paths = [write_samples(answers)[0] for answers in (["yes", "no", "yes"], ["no", "yes"])]
    assert count_tests(open_files(*paths)) == 3


def test_equal_documents_count_separately_as_in_the_harness(write_samples):
    documents = [{"question": text, "answer": "yes"} for text in "aaab"]
    record = import_samples(write_samples(["yes"] * 3 + ["no"], documents=documents)[0])
    assert (record.estimate, record.sample_count) == (0.75, 4)


@pytest.mark.parametrize(
    ("build_fields", "is_recognized"),
    [
        (lambda choices: {"choices": choices, "gold": choices.index("w")}, True),
        (lambda choices: {f"choice{i}": item for i, item in enumerate(choices)}, True),
        (lambda choices: {"rendered": " ".join(choices)}, False),
    ],
    ids=["list", "fields", "text"],
)
def test_shuffled_choices_do_not_make_new_tests(write_samples, build_fields, is_recognized):
    rng, paths = random.Random(0), []
    for _ in range(2):
        orders = [rng.sample("wxyz", 4) for _ in range(5)]
        documents = [
            {"question": f"{index}?", "answer": f"({'ABCD'[order.index('w')]})"}
            | build_fields(order)
            for index, order in enumerate(orders)
        ]
        paths.append(write_samples(["(A)"] * 5, documents=documents)[0])
    if not is_recognized:
        with pytest.raises(ConflictError, match="--test-id name"):
            open_files(*paths)
    assert count_tests(open_files(*paths, test_id=None if is_recognized else "name")) == 5


def test_older_or_resaved_file_gives_the_same_record(write_samples):
    path, _ = write_samples(["yes", "no"])
    expected = import_samples(path)
    edit_rows(path, lambda rows: [(row.pop("doc_hash"), row.pop("metrics")) for row in rows])
    assert import_samples(path) == expected
    rows = list(map(json.loads, path.read_bytes().splitlines()))
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n\r\n"))
    assert import_samples(path) == expected

    # The layout of release 0.4.2.
    path.unlink()
    path = path.with_name("pretrained__model_scripted.jsonl")
    path.write_text(json.dumps(rows, indent=2))
    get_results_path(path).rename(path.with_name("results.json"))
    assert import_samples(path) == expected
    edit_results(path, results={"scripted": {"exact_match,strict": 0.9}})
    with pytest.raises(InvalidRecordError, match=r"results\.json is 0\.9"):
        import_samples(path)


def test_file_with_fewer_samples_than_reported_is_incomplete(write_samples):
    path, _ = write_samples(["yes", "yes", "no"])
    edit_rows(path, list.pop)
    with pytest.raises(RunIncompleteError, match=r"is 1, .* is 0\.6666667, .*--allow-incomplete"):
        import_samples(path)
    assert "2 of the 3 samples" in open_files(path, allow_incomplete=True).gaps[0]


@pytest.mark.parametrize(("group_score", "is_refused"), [(0.75, False), (0.5, True)])
def test_group_score_is_checked(write_samples, group_score, is_refused):
    first, first_results = write_samples(["yes"] * 3, task="a")
    second, second_results = write_samples(["no"], task="b")
    shutil.copy(second, first.with_name(first.name.replace("_a_", "_b_")))
    results = {
        "suite": {"exact_match,strict": group_score},
        "a": first_results,
        "b": second_results,
    }
    edit_results(first, results=results, group_subtasks={"suite": ["a", "part"], "part": ["b"]})
    if is_refused:
        with pytest.raises(InvalidRecordError, match=r"0\.75, .*group 'suite'.* is 0\.5"):
            open_files(first.parent)
    else:
        assert count_tests(open_files(*first.parent.iterdir())) == 4
        edit_results(first, group_subtasks={"suite": ["a", "b", "c"]})
        assert open_files(first.parent).gaps[0].endswith("lacks the files of c")


def test_files_of_different_models_are_not_pooled(write_samples):
    paths = [write_samples(["yes"])[0] for _ in range(2)]
    for path, arguments in zip(
        paths, ["pretrained=m,device=cuda", {"pretrained": "m"}], strict=True
    ):
        edit_results(path, config={"model": "hf", "model_args": arguments})
    assert len(open_files(*paths).logs) == 2
    edit_results(paths[1], config={"model": "hf", "model_args": "pretrained=m,revision=step9"})
    with pytest.raises(ConflictError, match=r"'m' in .*'m@step9' in"):
        open_files(*paths)


@pytest.mark.parametrize(
    ("config", "message"),
    [
        ({"model_args": "pretrained=m,lora_local_path=tuned"}, "'m' in .*'m@tuned' in"),
        ({"model_args": {"pretrained": "m", "gguf_file": "q4.gguf"}}, "'m@q4.gguf'"),
        ({"model_args": "pretrained=m,load_in_4bit=True"}, "differ in model_args.load_in_4bit"),
        ({"model_args": "pretrained=m,header=secret"}, r"differ in model_args\.header\. Use"),
        ({"model_args": "pretrained=m", "gen_kwargs": "temperature=1"}, "gen_kwargs.temperature"),
        ({"model_args": "pretrained=m,dtype=half"}, "model_args.dtype"),
        ({"model_args": "pretrained=m", "model_sha": "82047f5"}, "config.model_sha"),
        ({"model_args": "pretrained=m,seed=2,tensor_parallel_size=8"}, None),
    ],
    ids=[
        "adapter",
        "file",
        "quantization",
        "secret",
        "temperature",
        "precision",
        "weights",
        "runtime",
    ],
)
def test_runs_with_different_settings_are_not_repeats(write_samples, config, message):
    paths = [write_samples([answer])[0] for answer in ("yes", "no")]
    edit_results(paths[0], config={"model_args": "pretrained=m"})
    edit_results(paths[1], config=config)
    if message:
        with pytest.raises(ConflictError, match=f"{message}.*--allow-mixed-models"):
            open_files(*paths)
    assert count_tests(open_files(*paths, allow_mixed_models=bool(message))) == 1


@pytest.mark.parametrize("option", ["reducer", "scorer", "worker_column"])
def test_option_of_another_format_is_refused(write_samples, option):
    with pytest.raises(ValueError, match=f"--{option.replace('_', '-')} applies"):
        open_files(write_samples(["yes"])[0], **{option: "max"})


def test_malformed_file_and_results_file_are_refused(write_samples):
    path, _ = write_samples(["yes", "no"])
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(InvalidRecordError, match=r"\.jsonl: line 2: malformed JSON"):
        import_samples(path)
    with pytest.raises(InvalidRecordError, match="--log_samples"):
        import_samples(get_results_path(path))


def edit_task_config(path, **fields):
    config = json.loads(get_results_path(path).read_bytes())["configs"]["scripted"]
    edit_results(path, configs={"scripted": config | fields})


def compare_files(*paths, **options):
    parts = [part for path in paths for part in open_files(path, **options).list_defined_scores()]
    check_compared_scores(parts, ImportOptions(**options))


@pytest.mark.parametrize(
    ("fields", "name", "is_scoring"),
    [
        ({"doc_to_text": "Q: {{question}}"}, "task.doc_to_text", False),
        ({"new_field": 1}, "task.new_field", False),
        ({"metadata": {"max_seq_lengths": [4096]}}, "metadata.max_seq_lengths", False),
        ({"metadata": {"version": 2.0}}, "task.version", True),
        ({"doc_to_target": "{{other}}"}, "task.doc_to_target", True),
        ({"process_results": "def score(): ..."}, "task.process_results", True),
        ({"filter_list": [FILTERS[1] | {"name": "strict"}]}, "task.filter_list", True),
        ({"metric_list": [{"metric": "exact_match", "ignore_case": True}]}, "the scorer's", True),
    ],
)
def test_task_settings_separate_runs_and_scoring_separates_sides(
    write_samples, fields, name, is_scoring
):
    paths = [write_samples([answer])[0] for answer in ("yes", "no")]
    edit_task_config(paths[1], **fields)
    with pytest.raises(ConflictError, match=f"differ in {name}"):
        open_files(*paths)
    if is_scoring:
        with pytest.raises(ConflictError, match=f"differ in {name}"):
            compare_files(*paths)
    compare_files(*paths, allow_mixed_scoring=is_scoring)


def test_addresses_paths_and_unselected_filters_separate_no_runs(write_samples):
    paths = [write_samples(["yes"], FILTERS[:count])[0] for count in (1, 2)]
    for index, path in enumerate(paths):
        metadata = {"config_source": f"/home/{index}/task.yaml", "device": f"cuda:{index}"}
        fewshot_config = {"samples": f"<function list_samples at 0x7f{index}>"}
        edit_task_config(path, metadata=metadata, fewshot_config=fewshot_config)
    assert len(open_files(*paths, filter="strict").logs) == 2


def test_seeds_are_the_trial_and_the_start_time_is_the_retry(write_samples):
    paths, notices = [write_samples([answer])[0] for answer in ("yes", "no", "maybe")], []
    assert import_samples(paths[0]).trial is None
    for path, seed, date in zip(paths, (0, 0, 1), (20.5, 10, 30), strict=True):
        edit_results(path, config={"random_seed": seed}, date=date)
    records = map(Record.from_stored, FileSet(paths, on_notice=notices.append).iterate_records())
    rerun, first, other = records
    assert (rerun.trial, rerun.retry, first.retry) == (first.trial, 20_500, 10_000)
    assert other.trial not in (None, first.trial)
    assert [notice.startswith(f"{paths[0]} repeats tests of {paths[1]}") for notice in notices] == [
        True
    ]
    planned = open_files(*paths, has_planned_repeats=True).iterate_records()
    assert len({Record.from_stored(stored).trial for stored in planned}) == 3


@pytest.mark.parametrize("score", [None, "N/A", math.nan])
def test_results_file_without_the_score_confirms_nothing(write_samples, score):
    path, _ = write_samples(["yes", "no"])
    edit_results(path, results={"scripted": {"exact_match,strict": score} if score else {}})
    with pytest.raises(InvalidRecordError, match="no number for exact_match,strict"):
        import_samples(path)
    assert import_samples(path, ignore_reported_score=True).estimate == 0.5


def test_runs_with_two_judges_are_not_compared(write_samples):
    parts = []
    for judge in "strict", "lenient":
        path, _ = write_samples(["yes"])
        edit_results(path, configs={"scripted": {"metadata": {"judge_model": judge}}})
        parts += open_files(path).list_defined_scores()
    with pytest.raises(ConflictError, match=r"metadata\.judge_model.*--allow-mixed-scoring"):
        check_compared_scores(parts, ImportOptions())


@pytest.mark.parametrize("other_metadata", [{"judge_model": "lenient"}, {}])
@pytest.mark.parametrize("is_baseline_waived", [False, True])
def test_allow_mixed_models_does_not_waive_the_judge(
    write_samples, other_metadata, is_baseline_waived
):
    def define_scores(metadata, is_waived):
        path, _ = write_samples(["yes"])
        edit_results(path, configs={"scripted": {"metadata": metadata}})
        return open_files(path, allow_mixed_models=is_waived).list_defined_scores()

    baseline = define_scores({"judge_model": "strict", "size": 1}, is_baseline_waived)
    same_judge = define_scores({"judge_model": "strict", "size": 2}, True)
    check_compared_scores(baseline + same_judge, ImportOptions())
    parts = baseline + define_scores(other_metadata, True)
    with pytest.raises(ConflictError, match=r"metadata\.judge_model.*--allow-mixed-scoring"):
        check_compared_scores(parts, ImportOptions(allow_mixed_models=True))
    check_compared_scores(parts, ImportOptions(allow_mixed_scoring=True))


def test_field_of_a_document_does_not_replace_the_tag_of_its_task(tmp_path):
    (path,) = write_harness_output(tmp_path, {"quiz": [1, 0] * 5})
    path.write_text(path.read_text().replace('"doc": {', '"doc": {"task": "algebra", '))
    (log,) = open_files(path).logs
    assert {name: set(texts.values()) for name, texts in log.tags.items()} == {
        "task": {"quiz"},
        "doc.task": {"algebra"},
    }


def test_log_of_an_excluded_task_need_not_have_the_metric(tmp_path):
    _, path = write_harness_output(tmp_path, {"quiz": [1] * 20, "math": [0] * 20})
    path.write_text(path.read_text().replace('"acc"', '"exact_match"'))
    notices = []
    files = FileSet([tmp_path], ImportOptions(metric="acc", where={"task": "quiz"}), notices.append)
    assert ([log.task for log in files.logs], files.gaps) == (["quiz"], [])
    assert ["excludes its task 'math'" in notice for notice in notices] == [True]
    for where in {"task": "math"}, {}:
        with pytest.raises(InvalidRecordError, match="exact_match"):
            open_files(tmp_path, metric="acc", where=where)
