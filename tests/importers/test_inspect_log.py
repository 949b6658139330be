"""The Inspect AI importer gives the log's own number, or refuses."""

import gzip
import json
import math
import statistics
import sys
from pathlib import Path

import pytest
from inspect_ai import Epochs
from inspect_ai.dataset import Sample
from inspect_ai.log import HeadlineMetric, ProvenanceData, invalidate_samples, write_eval_log
from inspect_ai.model import ChatMessageUser, ContentImage
from inspect_ai.scorer import (
    SampleScore,
    Score,
    accuracy,
    aggregate,
    at_least,
    ci,
    grouped,
    mean,
    mean_score,
    metric,
    score_reducer,
    scorer,
    stderr,
    value_to_float,
)

import forkline
from forkline.errors import ConflictError, InvalidRecordError, RunIncompleteError
from forkline.importers import FileSet, ImportOptions, read_records
from forkline.importers.checks.definition_checks import check_compared_scores
from forkline.records import Record
from forkline.records.record_limits import MAX_RETRY
from tests.importers.inspect_logs import ERROR, make_sample, make_samples, read_score, scripted
from tests.importers.joined_records import join_trials

EPOCH_VALUES = (["C", "I", "C"], ["I", "I", "P"], ["C", "C", "C"], ["I", "C", "I"], ["N", "I", "I"])


@scorer(metrics=[accuracy()])
def always_correct():
    async def score(state, target):
        return Score(value="C")

    return score


@scorer(metrics={"*": [mean(), stderr()]})
def scripted_keys():
    async def score(state, target):
        return await read_score(state, target)

    return score


@metric
def median_value():
    def compute(scores: list[SampleScore]) -> float:
        return statistics.median(item.score.as_float() for item in scores)

    return compute


@metric
def pass_rate():
    def compute(scores: list[SampleScore]) -> float:
        return statistics.mean(item.score.as_float() for item in scores)

    return compute


@metric
def rule_rates():
    def compute(scores: list[SampleScore]) -> dict[str, float]:
        values = [item.score.value for item in scores]
        return {
            "all_rules_rate": statistics.mean(value["all_rules"] for value in values),
            "rule_rate": sum(value["rules_met"] for value in values) / (3 * len(values)),
        }

    return compute


@score_reducer(name="last_epoch")
def last_epoch():
    return lambda scores: scores[-1]


def import_log(log, **options):
    diagnostics = []
    records = read_records(log.location, ImportOptions(**options), diagnostics.append)
    return join_trials(records), diagnostics


def open_logs(*logs, **options):
    return FileSet([log.location for log in logs], ImportOptions(**options), lambda _: None)


def list_test_ids(*logs, **options):
    records = map(Record.from_stored, open_logs(*logs, **options).iterate_records())
    return {test_id for record in records for test_id in record.scores}


def get_accuracy(log, index=0):
    return log.results.scores[index].metrics["accuracy"].value


def edit_log(log, edit):
    path = Path(log.location)
    document = json.loads(path.read_bytes())
    edit(document)
    path.write_text(json.dumps(document))


@pytest.mark.parametrize("log_format", ["eval", "json"])
def test_epochs_are_repeats_with_the_mean_of_the_log(write_log, log_format):
    samples = make_samples(["C", "I"], ["C", "C"], ["N", "P"], [True, "0.25"])
    log = write_log(samples, log_format, epochs=2)
    record, diagnostics = import_log(log)
    assert record.estimate == pytest.approx(get_accuracy(log))
    repeats = sorted(item["scripted"] for item in record.scores.values())
    assert repeats == [[0, 0.5], [1, 0], [1, 0.25], [1, 1]]
    assert diagnostics == []


def test_resaved_json_log_gives_the_same_record(write_log):
    log = write_log(make_samples(["C"], ["I"]), "json")
    expected = import_log(log)
    path = Path(log.location)
    path.write_text(json.dumps(dict(reversed(json.loads(path.read_bytes()).items()))), "utf-16")
    assert import_log(log) == expected
    path.write_bytes(gzip.compress(path.read_bytes()))
    assert import_log(log) == expected


def test_each_reducer_gives_the_score_of_the_log(write_log):
    names = ["mean", "median", "mode", "majority", "max", "min", "at_least_2", "pass_at_2"]
    names.append("pass_k_2")
    log = write_log(make_samples(*EPOCH_VALUES), "json", epochs=Epochs(3, names))
    with pytest.raises(InvalidRecordError, match=r"--reducer.*'at_least_2', 'majority'"):
        import_log(log)
    expected = pytest.approx([get_accuracy(log, index) for index in range(len(names))])
    assert [import_log(log, reducer=name)[0].estimate for name in names] == expected
    # Old and failed logs store no reductions.
    edit_log(log, lambda document: document.pop("reductions"))
    assert [import_log(log, reducer=name)[0].estimate for name in names] == expected


@pytest.mark.parametrize(
    ("reducer", "expected"),
    [
        (last_epoch(), 0.5),
        (at_least(1, value=0.5), 0.8),
        (mean_score(value_to_float(partial="N", noanswer="P")), 6.5 / 15),
    ],
    ids=["custom", "parameter", "conversion"],
)
def test_reducer_that_the_log_does_not_describe_is_applied(write_log, reducer, expected):
    log = write_log(make_samples(*EPOCH_VALUES), epochs=Epochs(3, reducer))
    assert import_log(log)[0].estimate == pytest.approx(get_accuracy(log))
    assert get_accuracy(log) == pytest.approx(expected)


def test_sample_that_the_reducer_leaves_unscored_is_null(write_log):
    samples = make_samples(["C", "C"], ["C", ERROR], ["C", "I"])
    log = write_log(samples, epochs=Epochs(2, "pass_k_2"), fail_on_error=False)
    record, _ = import_log(log)
    assert (record.estimate, record.sample_count) == (get_accuracy(log), 2) == (0.5, 2)
    assert {item["scripted"] for item in record.scores.values()} == {1, None, 0}


def test_errored_epoch_is_null_or_else_a_gap(write_log):
    samples = make_samples([ERROR, "I"])
    log = write_log(samples, epochs=Epochs(2, ["mean", "max"]), fail_on_error=False)
    assert list(import_log(log, reducer="mean")[0].scores.values()) == [{"scripted": [None, 0]}]
    assert open_logs(log, reducer="mean").gaps == []
    assert "reducer 'max' leaves them out" in open_logs(log, reducer="max").gaps[0]


def test_labels_with_another_meaning_are_refused_until_they_are_declared(write_log):
    metrics = [accuracy(value_to_float(correct="P", incorrect="F", partial="H"))]
    log = write_log(
        make_samples(["P"], ["P"], ["P"], ["F"]), epochs=Epochs(1, "mode"), metrics=metrics
    )
    with pytest.raises(InvalidRecordError, match=r"is 0\.375, .* is 0\.75; .*--score-value"):
        import_log(log)
    assert import_log(log, score_values={"P": 1, "F": 0})[0].estimate == 0.75


def test_labels_that_the_log_counts_as_zero_are_not_a_score(write_log):
    log = write_log(make_samples(["good"], ["bad"]))
    with pytest.raises(InvalidRecordError, match=r"bad, good; .*--score-value"):
        import_log(log)
    values = {"good": 1, "bad": 0}
    assert import_log(log, score_values=values, ignore_reported_score=True)[0].estimate == 0.5


def test_headline_metric_that_is_not_a_mean_is_refused(write_log):
    log = write_log(make_samples([1], [1], [0], [1]), metrics=[ci(), median_value(), accuracy()])
    with pytest.raises(
        InvalidRecordError, match=r"0\.75, .*median_value is 1; .*--ignore-reported"
    ):
        import_log(log)
    assert import_log(log, ignore_reported_score=True)[0].estimate == 0.75
    assert import_log(log, metric="accuracy")[0].estimate == 0.75


def test_custom_metric_that_is_a_mean_is_accepted(write_log):
    log = write_log(make_samples([1], [0.5], [0]), metrics=[stderr(), pass_rate()])
    assert import_log(log)[0].estimate == 0.5


@pytest.mark.parametrize(
    ("grouped_metric", "message"),
    [
        (grouped(accuracy(), "topic"), None),
        (grouped(accuracy(), "topic", all=False, name_template="{group_name}_accuracy"), None),
        (grouped(accuracy(), "topic", all="groups"), r"is 0\.5, .*groups is 0\.3333333"),
        (grouped(median_value(), "topic", all=False), r"is 0\.6666667, .*group 'a' is 1"),
    ],
    ids=["samples", "no-total", "mean-of-groups", "medians"],
)
def test_grouped_metric_is_checked(write_log, grouped_metric, message):
    pairs = enumerate([(1, "a"), (1, "a"), (0, "a"), (0, "b")])
    samples = [make_sample([value], str(index), topic=topic) for index, (value, topic) in pairs]
    log = write_log(samples, metrics=[grouped(stderr(), "topic"), grouped_metric])
    if message:
        with pytest.raises(InvalidRecordError, match=message):
            import_log(log)
    else:
        assert import_log(log)[0].estimate == 0.5


def test_every_metric_is_imported_and_one_must_be_chosen(write_log):
    samples = make_samples([{"safe": 1, "helpful": 0}], [{"safe": 0, "helpful": math.nan}])
    log = write_log(samples, scorer=[scripted_keys(), always_correct()])
    with pytest.raises(InvalidRecordError, match=r"--scorer.*'always_correct', 'scripted_keys'"):
        import_log(log)
    with pytest.raises(InvalidRecordError, match=r"--score-key.*'helpful', 'safe'"):
        import_log(log, scorer="scripted_keys")
    assert import_log(log, scorer="always_correct")[0].estimate == 1
    assert import_log(log, scorer="scripted_keys", score_key="safe")[0].estimate == 0.5
    files = open_logs(log, metric="helpful")
    (record,) = map(Record.from_stored, files.iterate_records())
    assert record.metrics == ["always_correct", "helpful", "safe"]
    assert (files.get_pooling_arguments(), files.gaps) == ({"metric": "helpful"}, [])


def test_declared_headline_selects_the_scorer_and_reducer(write_log):
    log = write_log(
        make_samples(["C", "I"], ["I", "I"]),
        scorer=[always_correct(), scripted()],
        epochs=Epochs(2, ["mean", "max"]),
        headline_metric=HeadlineMetric(scorer="scripted", reducer="max"),
    )
    assert import_log(log)[0].estimate == 0.5


def test_aggregate_of_a_key_is_checked(write_log):
    samples = make_samples([{"a": 1, "b": 1}], [{"a": 0, "b": 1}], [{"a": 0, "b": 0}])
    log = write_log(samples, metrics=[aggregate("a", mean()), aggregate("b", median_value())])
    assert import_log(log, metric="a")[0].estimate == pytest.approx(1 / 3)
    with pytest.raises(InvalidRecordError, match="is 1; "):
        import_log(log, metric="b")


def test_custom_metric_of_an_object_is_checked(write_log):
    values = [[{"all_rules": float(count == 3), "rules_met": count}] for count in (3, 1, 1, 1)]
    log = write_log(make_samples(*values), metrics=[rule_rates()])
    assert import_log(log, score_key="all_rules")[0].estimate == 0.25
    for options, message in [
        ({"score_key": "rules_met", "metric": "rule_rate"}, r"1\.5, .* rule_rate is 0\.5"),
        ({"score_key": "all_rules", "metric": "rule_rate"}, r"0\.25, .* rule_rate is 0\.5"),
        ({"metric": "rules_met"}, r"is 1\.5, "),
        ({"metric": "rules_met", "reducer": "max"}, r"is 1\.5, "),
    ]:
        with pytest.raises(InvalidRecordError, match=message):
            import_log(log, **options)
    assert import_log(log, metric="rules_met", ignore_reported_score=True)[0].estimate == 1.5


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"metric": "stderr"}, "the log's stderr is"),
        ({"score_key": "a"}, "--score-key 'a' does not apply"),
        ({"filter": "strict"}, "--filter applies only"),
        ({"test_columns": ["id"]}, "--test-column applies to none"),
        ({"score_values": {"A": 4}, "ignore_reported_score": True}, "no numeric meaning: C; "),
    ],
    ids=["spread", "key", "filter", "column", "own-scale"],
)
def test_option_is_never_ignored(write_log, options, message):
    with pytest.raises(ValueError, match=message):
        import_log(write_log(make_samples(["A"], ["C"], ["C"])), **options)


def test_clusters_range_and_metadata_are_declared(write_log):
    samples = [
        make_sample([value], str(index), passage=index // 2, note="n" * 65)
        for index, value in enumerate("CPII")
    ]
    log = write_log(
        samples, "json", name="reading", metrics=[accuracy(), stderr(cluster="passage")]
    )
    expected = {"metric": "scripted", "cluster_by": "passage", "score_range": {"scripted": (0, 1)}}
    assert open_logs(log).get_pooling_arguments() == expected
    record, (diagnostic,) = import_log(log)
    assert "cluster_by='passage'" in diagnostic
    assert sorted(record.tags.values(), key=str)[::2] == [
        {"passage": "0", "task": "reading"},
        {"passage": "1", "task": "reading"},
    ]
    edit_log(log, lambda document: document.update(results=None, reductions=None, status="error"))
    assert open_logs(log).get_pooling_arguments() == expected


def test_clusters_that_one_log_declares_need_not_be_in_the_others(write_log):
    samples = [make_sample(["C"], f"passage {index}", passage=index // 2) for index in range(4)]
    clustered = write_log(samples, name="reading", metrics=[accuracy(), stderr(cluster="passage")])
    plain = write_log([make_sample(["I"], "sum")], name="math")
    files = open_logs(clustered, plain, cluster_by="passage")
    assert files.get_pooling_arguments()["cluster_by"] == "passage"
    with pytest.raises(InvalidRecordError, match="not a field of any sample"):
        open_logs(plain, cluster_by="passage")


def test_numbers_between_zero_and_one_get_no_range(write_log):
    assert (
        "score_range"
        not in open_logs(write_log(make_samples([0.03], [0.5]))).get_pooling_arguments()
    )


def test_logs_over_the_same_samples_overlap(write_log):
    metadata = {"values": ["C"]}
    long_text = "long question " * 100
    first = [
        Sample(input=long_text, metadata=metadata),
        Sample(input="choose", choices=["x", "y"], target="A", metadata=metadata),
        Sample(input="only in the first log", metadata=metadata),
    ]
    second = [
        Sample(input="choose", choices=["y", "x"], target="B", metadata=metadata),
        Sample(input=[ChatMessageUser(content=long_text)], metadata=metadata),
    ]
    assert len(list_test_ids(write_log(first), write_log(second, "json"))) == 3


def test_samples_with_equal_content_are_distinct_tests(write_log):
    image = ContentImage(image="data:image/png;base64,AAAA")
    samples = [make_sample([index > 0], [ChatMessageUser(content=[image])]) for index in range(4)]
    log = write_log(samples, eval_options={"log_images": False})
    record, _ = import_log(log)
    assert (record.estimate, record.sample_count) == (0.75, 4)
    # One sandbox for each sample of an agent task.
    logs = [write_log([make_sample([1], "Fix the bug", name)]) for name in ("a", "b", "a")]
    assert len(list_test_ids(*logs)) == 2


@pytest.mark.parametrize(
    ("second_id", "second_program"), [(2, "b"), (2, "a"), (1, "b")], ids=["both", "id", "metadata"]
)
def test_equal_prompts_in_separate_logs_need_a_choice(write_log, second_id, second_program):
    logs = [
        write_log([make_sample([1], "Fix the bug", sample_id, program=program)])
        for sample_id, program in [(1, "a"), (second_id, second_program)]
    ]
    with pytest.raises(ConflictError, match=r"same input and target.*--test-id name"):
        open_logs(*logs)
    assert len(list_test_ids(*logs, test_id="name")) == second_id
    assert len(list_test_ids(*logs, test_id="content")) == 1


def test_logs_of_different_agents_or_scorers_are_not_repeats(write_log):
    samples = make_samples(["C"], ["I"])
    log = write_log(samples)
    assert len(list_test_ids(log, write_log(samples, eval_options={"seed": 1}))) == 2
    for other, message, options in [
        (write_log(samples, solver=[]), "differ in solver", {"allow_mixed_models": True}),
        (
            write_log(samples, eval_options={"temperature": 1}),
            r"config\.temperature",
            {"allow_mixed_models": True},
        ),
        (write_log(samples, scorer=always_correct()), "--metric score", {"metric": "score"}),
    ]:
        with pytest.raises(ConflictError, match=message):
            open_logs(log, other)
        assert len(list_test_ids(log, other, **options)) == 2


@pytest.mark.parametrize("sample_id", ["q1", None])
def test_sample_whose_text_is_randomized_needs_a_choice(write_log, sample_id):
    variants = [("Which? A) x B) y", "A"), ("Which? A) y B) x", "B")]
    logs = [write_log([make_sample([1], text, sample_id, target)]) for text, target in variants]
    with pytest.raises(ConflictError, match="--test-id name"):
        open_logs(*logs)
    assert len(list_test_ids(*logs, test_id="name")) == 1
    assert len(list_test_ids(*logs, test_id="content")) == 2


def test_errored_and_unscored_samples_count_as_in_the_log_and_are_null(write_log):
    samples = make_samples(["C"], ["C"], ["ungraded"], [math.nan], [ERROR])
    log = write_log(samples, fail_on_error=False)
    record, diagnostics = import_log(log)
    assert record.estimate == pytest.approx(get_accuracy(log)) == 2 / 3
    assert record.metadata["left_out_count"] == 2
    assert [
        diagnostic.removeprefix(f"{log.location}: 1 of 5 samples ") for diagnostic in diagnostics
    ] == [
        "have a label with no numeric meaning, and count as they do in the log: 3 (epoch 1)",
        "have no score and count as missing: 4 (epoch 1)",
        "errored and count as missing: 5 (epoch 1)",
    ]
    assert [item["scripted"] for item in record.scores.values()].count(None) == 2
    assert open_logs(log).gaps == []
    with pytest.warns(UserWarning, match="1 of 5 samples"):
        list(read_records(log.location))


def test_invalidated_sample_makes_the_reported_score_unusable(write_log):
    log = write_log(make_samples(["C"], ["I"]))
    provenance = ProvenanceData(author="test")
    write_eval_log(invalidate_samples(log, [log.samples[1].uuid], provenance), log.location)
    with pytest.raises(RunIncompleteError, match=r"is 1, .* is 0\.5, .*--allow-incomplete"):
        import_log(log)
    assert import_log(log, allow_incomplete=True)[0].estimate == 1


def test_retry_supersedes_failed_logs(write_log):
    failed_logs = [
        write_log(make_samples(*values), "json", eval_options={"max_samples": 1})
        for values in ([[ERROR], ["I"], ["I"]], [["C"], [ERROR], ["I"]])
    ]
    retry = write_log(make_samples(["C"], ["I"], ["I"]), "json")
    with pytest.raises(ConflictError, match=r"status 'error'.*no sample has a score"):
        open_logs(failed_logs[0], retry)
    assert "status 'error'" in open_logs(failed_logs[1], retry).gaps[0]
    for log in failed_logs:
        edit_log(log, lambda document: document["eval"].update(task_id=retry.eval.task_id))
    files = open_logs(retry, *failed_logs, retry)
    assert (set(files.iterate_records()), files.gaps) == ({import_log(retry)[0].to_stored()}, [])


def test_logs_of_different_models_or_reducers_are_not_pooled(write_log):
    samples = make_samples(["C", "I"])
    log = write_log(samples, epochs=2)
    other_model = write_log(samples, model="mockllm/other", epochs=2)
    with pytest.raises(ConflictError, match=r"'mockllm/model'.*'mockllm/other'.*--allow-mixed"):
        open_logs(log, other_model)
    assert len(open_logs(log, other_model, allow_mixed_models=True).logs) == 2
    other_reducer = write_log(samples, epochs=Epochs(2, "max"))
    with pytest.raises(ConflictError, match=r"'mean'.*'max'.*--reducer"):
        open_logs(log, other_reducer)
    records = open_logs(log, other_reducer, reducer="max").iterate_records()
    assert [Record.from_stored(stored).estimate for stored in records] == [1, 1]


def test_damaged_log_is_refused(tmp_path):
    (tmp_path / "run.eval").write_bytes(b"PK\x03\x04 truncated")
    with pytest.raises(InvalidRecordError, match=r"run\.eval: not a readable Inspect AI log"):
        list(read_records(tmp_path / "run.eval"))


def test_missing_extra_is_named(tmp_path, monkeypatch):
    monkeypatch.delitem(sys.modules, "forkline.importers.inspect.log_reader", raising=False)
    monkeypatch.setitem(sys.modules, "inspect_ai.log", None)
    (tmp_path / "run.eval").write_bytes(b"PK\x03\x04")
    with pytest.raises(InvalidRecordError, match=r"forkline\[inspect\]"):
        list(read_records(tmp_path / "run.eval"))


def copy_log(log, name, **fields):
    """Return a log of another evaluation, in which the objects of `eval` also have `fields`."""
    document = json.loads(Path(log.location).read_bytes())
    for key, value in ({"task_id": name} | fields).items():
        is_object = isinstance(value, dict)
        document["eval"][key] = document["eval"].get(key, {}) | value if is_object else value
    path = Path(log.location).with_name(f"{name}.json")
    path.write_text(json.dumps(document))
    return log.model_copy(update={"location": str(path)})


SEPARATING_SETTINGS = {
    "model_args.kv_cache_dtype": {"model_args": {"kv_cache_dtype": "fp8"}},
    "task_args.tool_timeout": {"task_args": {"tool_timeout": 5}},
    "task_args.max_retries": {"task_args": {"max_retries": 5}},
    "config.time_limit": {"config": {"time_limit": 5}},
    "config.approval": {"config": {"approval": {"approvers": [{"name": "auto", "tools": "*"}]}}},
    "sandbox": {"sandbox": {"type": "docker"}},
    "model_roles.user": {"model_roles": {"user": {"model": "mockllm/user"}}},
    "environment.inspect_ai": {"packages": {"inspect_ai": "0.3.1"}},
}
SCORING_SETTINGS = {
    "task.version": {"task_version": 2},
    "model_roles.judge": {"model_roles": {"judge": {"model": "mockllm/judge"}}},
}


def compare_logs(*logs, **options):
    parts = [part for log in logs for part in open_logs(log, **options).list_defined_scores()]
    check_compared_scores(parts, ImportOptions(**options))


def test_every_setting_that_can_change_a_score_separates_logs(write_log):
    log = write_log(make_samples(["C"], ["I"]), "json")
    neutral = {"config": {"max_samples": 3}, "model_generate_config": {"seed": 3, "timeout": 9}}
    assert len(open_logs(log, copy_log(log, "neutral", **neutral)).logs) == 2
    for name, fields in SEPARATING_SETTINGS.items():
        with pytest.raises(ConflictError, match=f"differ in {name}"):
            open_logs(log, other := copy_log(log, name, **fields))
        compare_logs(log, other)
    for name, fields in SCORING_SETTINGS.items():
        for check_logs in open_logs, compare_logs:
            with pytest.raises(ConflictError, match=f"differ in {name}.*--allow-mixed-scoring"):
                check_logs(log, other := copy_log(log, name, **fields), metric="score")
            check_logs(log, other, allow_mixed_scoring=True)


def test_shards_of_one_task_need_the_same_settings(write_log):
    first, second = (write_log([make_sample([1], name, name)], "json") for name in "ab")
    assert len(open_logs(first, copy_log(second, "shard", task_args={"subject": "law"})).logs) == 2
    with pytest.raises(ConflictError, match=r"same task, but differ in config\.token_limit"):
        open_logs(first, copy_log(second, "limited", config={"token_limit": 9}))


def test_each_epoch_is_a_trial_that_a_retry_of_the_task_keeps(write_log):
    log = write_log(make_samples(["C", "I"]), "json", epochs=2)
    retry = copy_log(log, "retry", task_id=log.eval.task_id, created="2100-01-01T00:00:00+00:00")
    expected = [f"task/{log.eval.task_id}/epoch={epoch}" for epoch in (1, 2)]
    for item in log, retry:
        records = list(map(Record.from_stored, open_logs(item).iterate_records()))
        assert [record.trial for record in records] == expected
        assert [record.retry == 4102444800000 for record in records] == [item is retry] * 2


def summarize_result(records):
    result = forkline.pool(records)
    return result.estimate, result.interval, result.repeated_pass_rates, result.missing_scores


def test_records_of_single_samples_and_their_log_count_once(write_log):
    samples = make_samples(*([index >> bit & 1 for bit in range(3)] for index in range(8)))
    stored = list(open_logs(write_log(samples, epochs=3)).iterate_records())
    streamed = [
        Record(record.worker_id, scores={test_id: value}, trial=record.trial, retry=record.retry)
        for record in map(Record.from_stored, stored)
        for test_id, value in record.scores.items()
    ]
    expected = summarize_result([join_trials(stored)])
    for records in stored, streamed, stored + streamed, stored + streamed[::3]:
        assert summarize_result(records) == expected


def test_unfinished_samples_of_a_failed_log_are_placeholders(write_log):
    samples = make_samples(["C"], [ERROR], *[["I"]] * 8)
    log = write_log(samples, eval_options={"max_samples": 1})
    records = list(map(Record.from_stored, open_logs(log, test_id="name").iterate_records()))
    values = [
        (item["scripted"], record.retry) for record in records for item in record.scores.values()
    ]
    assert len(values) == 10
    assert {(score is None, retry == MAX_RETRY) for score, retry in values} == {
        (False, False),
        (True, True),
    }


def test_log_of_rerun_failures_is_no_planned_trial(write_log):
    logs = write_log(make_samples(["I"], ["I"], ["C"])), write_log(make_samples(["C"], ["C"]))
    assert forkline.pool(open_logs(*logs).iterate_records()).estimate == pytest.approx(1 / 3)
    planned = open_logs(*logs, has_planned_repeats=True)
    assert forkline.pool(planned.iterate_records()).estimate == pytest.approx(2 / 3)


def test_replicates_and_overlapping_shards_keep_all_scores(write_log):
    logs = [
        write_log([make_sample([1], name, name) for name in names]) for names in ("ab", "ab", "bc")
    ]
    for pair in logs[:2], logs[1:]:
        assert [len(log.selected_scores) for log in open_logs(*pair).logs] == [2, 2]


def test_merged_log_replaces_its_shards(write_log):
    shard = write_log(make_samples(["C"], ["I"]), "json")
    entry = {"shard": "0", "log": Path(shard.location).name, "status": "success"}
    shards = {
        "selection": "count",
        "sample_count": 4,
        "ledger": [entry | {"samples": 2, "size": 1}],
    }
    files = open_logs(shard, copy_log(shard, "merged", shards=shards))
    assert len(files.logs) == 1
    assert files.gaps[0].endswith("2 of 4 samples")


def test_score_value_of_nan_applies_to_errors(write_log):
    log = write_log(make_samples(["C"], [ERROR]), fail_on_error=False)
    result = forkline.pool(open_logs(log, score_values={"nan": 0}).iterate_records())
    assert (result.estimate, result.missing_scores) == (0.5, None)
