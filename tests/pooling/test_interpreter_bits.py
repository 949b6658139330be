"""Both methods give the same bits on every supported Python. Run this file on 3.11 and on 3.13."""

import hashlib
import random

import msgspec
import pytest

import forkline
from forkline.pooling.means import views
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION

EXPECTED_DIGESTS = {
    "forkline/6": "ba6926142184cf12f4bd0ee9d5180fc042ef46260369b49521e1350b28890b97",
    "forkline-scores/5": "59c2cbc8214445c694abd99c8b4fcee4276c119b8dec65880f008186087c76a8",
}


def draw_crossed_records(seed, has_scores):
    """Workers share prompts, models, observations and forks. All arithmetic is exactly rounded."""
    draw, records = random.Random(seed).random, []
    effects = [[(draw() - 0.5) / 5 for _ in range(8)] for _ in range(4)]
    for worker in range(24):
        prompt, model, observation, fork = (int(count * draw()) for count in (5, 4, 6, 8))
        mean = 0.7 + effects[0][prompt] + effects[1][model] + effects[2][observation]
        mean += effects[3][fork]
        values = [(draw(), draw()) for _ in range(12)]
        scores = [
            [1.0 * (x < mean), 2.0 * (x < mean) - 1, -mean * y / x][seed // 2 % 3]
            for x, y in values
        ]
        tests = [f"t{worker}-{index}" for index in range(12)]
        evidence = {"prompt": [f"p{prompt}"], "base_model": [f"m{model}"]}
        evidence["observation"] = [f"o{observation}"]
        fields = {"worker_id": f"w{worker}", "lineage": ["root", f"f{fork}"]}
        if has_scores:
            records.append(
                fields | {"scores": dict(zip(tests, scores, strict=True)), "evidence": evidence}
            )
        else:
            records.append(
                forkline.Record.from_scores(scores, evidence | {"test_case": tests}, **fields)
            )
    return records


@pytest.mark.parametrize("method", [METHOD_VERSION, SCORE_METHOD_VERSION])
def test_explanations_and_comparisons_have_the_bits_of_the_method_version(method):
    digest = hashlib.sha256()
    for seed in range(0, 18, 2):
        a, b = (draw_crossed_records(seed + n, method == SCORE_METHOD_VERSION) for n in (0, 1))
        digest.update(msgspec.json.encode([forkline.explain(a), forkline.compare(a, b)]))
    assert digest.hexdigest() == EXPECTED_DIGESTS[method]


def test_builtin_sum_of_floats_is_banned():
    assert views.sum([1, 2]) == 3
    with pytest.raises(AssertionError, match="fsum"):
        views.sum([0.1, 0.2])
