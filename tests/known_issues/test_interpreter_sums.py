"""From Python 3.12 on, the built-in `sum` of floats is compensated, which changes its bits."""

import builtins
import functools
import math
import operator

import msgspec
import numpy as np

from forkline import explain
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.means.builders import build_record, list_ids


def draw_crossed_means(rng):
    """Return means whose workers share prompts, base models, observations and forks."""
    groups, effects = rng.integers(0, [5, 4, 6, 8], (60, 4)), rng.normal(0, 0.04, (4, 8))
    means = rng.normal(0.6 + effects[range(4), groups].sum(axis=1), 0.05)
    return [
        build_record(f"w{n}", means[n], 400, lineage=["root", f"f{fork}"], sample_count=100)
        | {
            "evidence": {"test_case": list_ids(f"w{n}", 100), "prompt": [f"p{prompt}"]}
            | {"base_model": [f"m{model}"], "observation": [f"o{observation}"]}
        }
        for n, (prompt, model, observation, fork) in enumerate(groups)
    ]


@xfail_with_trigger("the method for means adds floats with the built-in `sum`")
def test_explanation_has_the_same_bits_with_a_compensated_sum(monkeypatch, has_trigger):
    rng = np.random.default_rng(0)
    runs, original_sum = [draw_crossed_means(rng) for _ in range(10)], sum

    def encode_explanations(is_compensated):
        def add_values(values, start=0):
            values = [start, *values]
            if not all(type(value) is float for value in values[1:]) or len(values) == 1:
                return original_sum(values[1:], start)
            return math.fsum(values) if is_compensated else functools.reduce(operator.add, values)

        with monkeypatch.context() as patch:
            patch.setattr(builtins, "sum", add_values)
            return [msgspec.json.encode(explain(records)) for records in runs]

    explain(runs[0])  # loads the kernels
    pairs = zip(encode_explanations(False), encode_explanations(has_trigger), strict=True)
    changed_count = original_sum(left != right for left, right in pairs)
    assert_correct(not changed_count, f"{changed_count} explanations differ")
