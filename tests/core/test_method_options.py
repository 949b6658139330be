"""Every option of the method is accepted, validated and resolved alike by every interface."""

import dataclasses
import json
import random
import shlex

import msgspec
import pytest

from forkline.cli.method_selection import MethodSelection
from forkline.client.async_client import MethodArguments
from forkline.client.exchange import build_options_query
from forkline.errors import InvalidRequestError
from forkline.gates.export_options import format_method_options
from forkline.gates.policy import parse_policy
from forkline.request_validation import build_pooling_options, resolve_pooling_options
from forkline.schema import MethodOptions, RunConfig
from forkline.server.query_parameters import PoolingQuery
from forkline.server.routing import parse_query

DECLARATIONS = [
    {"missing_score": 0, "precisions": "independent"},
    {"missing_score": "random", "max_missing_share": 0, "repeats": "planned"},
    {"missing_score": {"score": -1.5, "cost": "random"}},
    {"stratify_by": "domain", "stratum_weights": {"a, b": 2, "c": 0.5}, "weight_by": "minutes"},
]


def test_every_interface_has_every_option():
    names = set(MethodOptions.__struct_fields__)
    assert set(MethodArguments.__annotations__) == names
    assert set(PoolingQuery.__struct_fields__) == names | {"where"}
    assert {field.name for field in dataclasses.fields(MethodSelection)} == names


@pytest.mark.parametrize("arguments", DECLARATIONS)
def test_options_survive_a_query_string(arguments):
    overrides = parse_query(build_options_query(arguments)[1:], PoolingQuery).parse_overrides()
    assert resolve_pooling_options([RunConfig()], overrides) == build_pooling_options(**arguments)


def generate_arguments(rng):
    def draw_name():
        parts = ["a", "1", "=", ",", " ", ":", "<", '"', "'", "{", "}", "-", "&", "%", "+", "é"]
        return "".join(rng.choices(parts, k=rng.randint(1, 5)))

    def draw_mapping(values):
        return {draw_name(): rng.choice(values) for _ in range(rng.randint(1, 3))}

    ranges, scores = [(-1, 1), (0, 1e20), (-1e-7, 0.5)], [0, "random", "unknown"]
    arguments = {
        "confidence": rng.uniform(0.5, 0.999),
        "fixed_kinds": rng.sample(["prompt", "base_model"], rng.randint(1, 2)),
        "score_range": rng.choice([*ranges, draw_mapping(ranges), draw_mapping(ranges)]),
        "branch_depth": rng.randrange(3),
        "missing_score": rng.choice([*scores, draw_mapping(scores), draw_mapping(scores)]),
        "max_missing_share": rng.random(),
        "repeats": "planned",
        "stratum_weights": draw_mapping([1, 0.25, 1e-9]),
        "precisions": "independent",
    } | {name: draw_name() for name in ("cluster_by", "metric", "stratify_by", "weight_by")}
    assert arguments.keys() == {*MethodOptions.__struct_fields__}
    return {k: v for k, v in arguments.items() if k == "stratify_by" or rng.random() < 0.6}


def parse_flags(flags):
    fields = {}
    for flag, text in map(shlex.split, flags):
        name = flag[2:].replace("-", "_").replace("kind", "kinds")
        if name in ("fixed_kinds", "score_range", "missing_score", "stratum_weights"):
            fields.setdefault(name, []).append(text)
        else:
            is_number = name in ("confidence", "branch_depth", "max_missing_share")
            fields[name] = json.loads(text) if is_number else text
    return MethodSelection(**fields).build_arguments()


def test_random_options_survive_flags_a_query_and_a_policy():
    rng = random.Random(0)
    for _ in range(500):
        expected = build_pooling_options(**generate_arguments(rng))
        arguments = msgspec.to_builtins(expected)
        assert build_pooling_options(**parse_flags(format_method_options(arguments))) == expected
        query = parse_query(build_options_query(arguments)[1:], PoolingQuery)
        assert resolve_pooling_options([RunConfig()], query.parse_overrides()) == expected
        [check] = parse_policy({"check": [{"name": "a", "at_least": 0, **arguments}]})
        assert build_pooling_options(**check.method_arguments) == expected


@pytest.mark.parametrize(
    "texts", [["a, b=2", "c=0.5"], ["a, b=2, c=0.5"], ['{"a, b": 2, "c": 0.5}']]
)
def test_stratum_weights_flag_has_equivalent_forms(texts):
    arguments = MethodSelection(stratify_by="domain", stratum_weights=texts).build_arguments()
    assert arguments["stratum_weights"] == {"a, b": 2, "c": 0.5}
    values = [shlex.split(option)[1] for option in format_method_options(arguments)]
    assert values == ["domain", "a, b=2.0", "c=0.5"]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ({"missing_score": "zero"}, "missing_score='zero'"),
        ({"missing_score": float("nan")}, "missing_score=nan"),
        ({"missing_score": True}, "missing_score=True"),
        ({"missing_score": 2, "score_range": {"grade": (0, 1)}}, r"missing_score .* got 2"),
        ({"missing_score": {"grade": -1}, "score_range": (0, 1)}, r"missing_score .* got -1"),
        ({"max_missing_share": 10}, "max_missing_share=10"),
        ({"repeats": 4}, "repeats=4"),
        ({"precisions": "known"}, "precisions=.known."),
        ({"stratum_weights": {"a": 1}}, "requires stratify_by"),
        ({"stratify_by": "domain", "stratum_weights": {"a": 0}}, "stratum_weights={'a': 0}"),
    ],
)
def test_invalid_declaration_names_its_field_and_value(arguments, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        build_pooling_options(**arguments)
    with pytest.raises(InvalidRequestError, match=expected_message):
        resolve_pooling_options([RunConfig(), RunConfig()], arguments)


def test_declaration_of_one_run_does_not_apply_to_the_other():
    runs = [RunConfig(), RunConfig(missing_score="random", repeats="planned")]
    sides = map(resolve_pooling_options(runs, {}).select_side, (0, 1))
    expected = [(None, None), ("random", "planned")]
    assert [(side.missing_score, side.repeats) for side in sides] == expected


def test_metric_in_an_override_is_normalized_for_each_side():
    options = resolve_pooling_options([RunConfig()] * 2, {"missing_score": {"e\u0301": 0}})
    assert [options.select_side(side).get_missing_score("\xe9") for side in (0, 1)] == [0, 0]


def test_runs_that_score_errors_differently_need_an_override():
    runs = [RunConfig(missing_score="random"), RunConfig(missing_score=0)]
    with pytest.raises(InvalidRequestError, match="missing_score='random' and 0"):
        resolve_pooling_options(runs, {})
    options = resolve_pooling_options(runs, {"missing_score": 0})
    assert [options.select_side(side).missing_score for side in (0, 1)] == [0, 0]


def test_stratum_weights_of_a_run_do_not_apply_to_another_tag():
    run = RunConfig(stratify_by="domain", stratum_weights={"airline": 2.0})
    assert resolve_pooling_options([run], {"stratify_by": "language"}).stratum_weights is None
