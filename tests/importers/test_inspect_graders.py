"""Inspect AI logs are not compared if each model has graded itself."""

import inspect_ai
import msgspec
import pytest
from inspect_ai.log import write_eval_log
from inspect_ai.model import ModelOutput, get_model
from inspect_ai.scorer import Score, accuracy, cascade, model_graded_qa, scorer

from forkline.errors import ConflictError
from forkline.importers import FileSet, ImportOptions
from forkline.importers.checks.definition_checks import check_compared_scores
from tests.importers.inspect_logs import make_samples, scripted
from tests.known_issues.commands import PASSED, REFUSED, try_command

__all__ = ["try_command"]


def build_model(name):
    return get_model(
        f"mockllm/{name}", custom_outputs=lambda *_: ModelOutput.from_content(name, "GRADE: C")
    )


@scorer(metrics=[accuracy()])
def ask_model(name=None):
    async def score(state, target):
        await (build_model(name) if name else get_model()).generate("Is it right?")
        return Score(value=1)

    return score


@pytest.fixture
def write_logs(write_log):
    """A function that evaluates the models `a` and `b`."""

    def write(**options):
        samples = make_samples(*[[1]] * 10)
        return [write_log(samples, model=build_model(name), **options) for name in "ab"]

    return write


@pytest.fixture
def compare_logs(try_command):
    def compare(logs, *options):
        paths = [log.location for log in logs]
        return try_command("compare", *paths, "--at-least=-0.9", *options).exit_code

    return compare


@pytest.mark.parametrize("log_format", ["eval", "json"])
@pytest.mark.parametrize("build_scorer", [model_graded_qa, ask_model])
def test_self_graded_models_are_not_compared(write_logs, compare_logs, build_scorer, log_format):
    logs = write_logs(scorer=build_scorer(), log_format=log_format)
    assert compare_logs(logs) == compare_logs(logs, "--metric=score") == REFUSED
    assert compare_logs(logs, "--allow-mixed-scoring") == PASSED


@pytest.mark.parametrize("grader", ["a", "g"])
def test_common_grader_may_be_one_of_the_models(write_logs, compare_logs, grader):
    roles = {"model_roles": {"grader": build_model(grader)}}
    assert compare_logs(write_logs(scorer=model_graded_qa(), eval_options=roles)) == PASSED
    assert compare_logs(write_logs(scorer=ask_model(grader))) == PASSED


def test_another_metric_of_self_graded_logs_is_compared(write_logs, compare_logs):
    logs = write_logs(scorer=[model_graded_qa(), scripted()])
    assert compare_logs(logs, "--metric=scripted") == PASSED


def test_logs_that_one_model_has_graded_again_are_compared(write_logs, compare_logs):
    logs = write_logs(scorer=model_graded_qa())
    for log in logs:
        options = {"model": build_model("g"), "action": "overwrite", "display": "none"}
        write_eval_log(inspect_ai.score(log, model_graded_qa(), **options), log.location)
    assert compare_logs(logs) == PASSED


def test_records_without_graders_are_compared_only_with_their_own_model(write_logs):
    def define_scores(log):
        with FileSet([log.location]) as files:
            return files.list_defined_scores()[0]

    logs = write_logs(scorer=model_graded_qa())
    earlier = define_scores(logs[0])
    earlier.definition = msgspec.structs.replace(earlier.definition, graders={}, settings_version=2)
    check_compared_scores([earlier, define_scores(logs[0])], ImportOptions())
    with pytest.raises(ConflictError, match="the grader"):
        check_compared_scores([earlier, define_scores(logs[1])], ImportOptions())


@scorer(metrics=[accuracy()])
def ask_grader(model=None):
    async def score(state, target):
        await get_model(model).generate("Is it right?")
        return Score(value=1)

    return score


@pytest.mark.parametrize(("grader", "expected_code"), [("mockllm/a", PASSED), (None, REFUSED)])
def test_named_grader_has_no_settings_of_the_evaluation(
    write_log, compare_logs, grader, expected_code
):
    logs = [
        write_log(
            make_samples(*[[1]] * 10),
            model="mockllm/a",
            scorer=ask_grader(grader),
            eval_options={"temperature": temperature},
        )
        for temperature in (0.1, 0.9)
    ]
    assert compare_logs(logs) == expected_code


@scorer(metrics=[accuracy()])
def match_or_ask():
    async def score(state, target):
        if state.sample_id % 5 == 3:
            await get_model().generate("Is it equivalent?")
        return Score(value=1)

    return score


@pytest.mark.parametrize("log_format", ["eval", "json"])
def test_grader_of_some_samples_is_found(write_log, compare_logs, log_format):
    samples = make_samples(*[[1]] * 40)
    logs = [write_log(samples, log_format, build_model(x), scorer=match_or_ask()) for x in "ab"]
    assert compare_logs(logs) == REFUSED


@scorer(metrics=[accuracy()], name="match")
def ask_under_built_in_name():
    return match_or_ask()


def test_custom_scorer_with_a_built_in_name_is_probed(write_log, compare_logs):
    samples = make_samples(*[[1]] * 40)
    logs = [
        write_log(samples, "eval", build_model(x), scorer=ask_under_built_in_name()) for x in "ab"
    ]
    assert compare_logs(logs) == REFUSED


@pytest.mark.parametrize(("grader", "expected_code"), [(None, REFUSED), ("mockllm/g", PASSED)])
def test_default_grader_within_a_cascade_is_found(write_logs, compare_logs, grader, expected_code):
    logs = write_logs(scorer=cascade(first=scripted(), second=model_graded_qa(model=grader)))
    assert compare_logs(logs) == expected_code


def test_simulated_user_does_not_name_the_grader(write_logs, compare_logs):
    roles = {"model_roles": {"user": "mockllm/a"}}
    assert compare_logs(write_logs(scorer=ask_model(), eval_options=roles)) == REFUSED


@scorer(metrics=[accuracy()])
def ask_critic():
    async def score(state, target):
        await get_model(role="critic").generate("Is it right?")
        return Score(value=1)

    return score


@pytest.mark.parametrize(("critics", "expected_code"), [("aa", PASSED), ("gh", REFUSED)])
def test_role_that_a_scorer_calls_is_its_grader(write_log, compare_logs, critics, expected_code):
    logs = [
        write_log(
            make_samples(*[[1]] * 10),
            model=build_model(name),
            scorer=ask_critic(),
            eval_options={"model_roles": {"critic": build_model(critic)}},
        )
        for name, critic in zip("ab", critics, strict=True)
    ]
    assert compare_logs(logs) == expected_code


def test_reading_the_events_of_scorers_logs_no_warning(write_log, caplog):
    log = write_log(make_samples([1], [0]))
    caplog.clear()
    with FileSet([log.location]):
        assert "span" not in caplog.text
