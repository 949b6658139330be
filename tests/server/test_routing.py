"""No query parameter is ignored."""

import pytest

from forkline.errors import InvalidRequestError
from forkline.server.query_parameters import GateQuery, RankQuery
from forkline.server.routes import ROUTES
from forkline.server.routing import parse_query


@pytest.mark.parametrize(
    ("suffix", "message"),
    [
        ("distribution_free", "'distribution_free' has no value"),
        ("where=", "'where' has no value"),
        ("at_most=", "'at_most' has no value"),
        ("at_most=null", "'at_most' needs a value"),
        ("at_least=0.5", "'at_least' is both '0.75' and '0.5'"),
        ("no_such_option=", "no_such_option"),
        ("prefix=", "prefix"),
    ],
)
def test_empty_unknown_or_contradictory_parameter_is_an_error(suffix, message):
    with pytest.raises(InvalidRequestError, match=message):
        parse_query(f"at_least=0.75&{suffix}", GateQuery)


def test_no_route_ignores_an_empty_parameter():
    for query_type in {route.query_type for route in ROUTES}:
        for name in {*query_type.__struct_fields__, "other"} - {"prefix", "runs", "cursor"}:
            with pytest.raises(InvalidRequestError, match=name):
                parse_query(f"{name}=", query_type)


def test_equal_values_and_the_empty_filters_of_the_client_are_accepted():
    query = parse_query("runs=&prefix=&label=a=1&label=b=2&metric=m&metric=m&", RankQuery)
    assert (query.parse_run_ids(), query.parse_filter().labels) == ([], {"a": "1", "b": "2"})
    assert query.metric == "m"


@pytest.mark.parametrize(
    ("suffix", "message"),
    [
        ("stratum_weights=null", "stratum_weights='null': it needs a value"),
        ("score_range=null", "score_range='null': it needs a value"),
        ('where={"level":"hard","level":"easy"}', "the key 'level' twice"),
    ],
)
def test_null_or_repeated_key_in_json_parameter_is_an_error(suffix, message):
    with pytest.raises(InvalidRequestError, match=message):
        parse_query(f"at_least=0.75&{suffix}", GateQuery).parse_overrides()
