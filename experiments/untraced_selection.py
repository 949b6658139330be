"""Measures rules against selection that the records hardly show, on biased and sound runs.

    python -m experiments.untraced_selection --trials 200

A biased run's true score is at the gate's bound, so every pass is wrong. A sound run's is clearly
above it. Each cell is the share of passes. See journal/untraced-selection.md.
"""

import argparse
import zlib
from itertools import product

import numpy as np
from scipy import optimize, special, stats

import forkline
from forkline.errors import ConflictError
from tests.gates.builders import gate_records

START_TIME = 1_700_000_000


def build_worker(index, scores, first_test, fork=None):
    scores = {f"t{first_test + n}": score for n, score in enumerate(scores)}
    lineage = {} if fork is None else {"lineage": ["snapshot", f"fork-{fork}"]}
    return {"worker_id": f"w{index}", "scores": scores} | lineage


def draw_passes(rng, rate, shape):
    return (rng.random(shape) < rate).astype(int)


def is_passed(*runs, **options):
    try:
        return forkline.evaluate_gate(*runs, **options).decision == "pass"
    except ConflictError:
        return False


def is_incomplete_run_passed(records, missing_count, bound):
    try:
        gated = gate_records(records, missing_count, allow_informative_branch_size=False)
    except ConflictError:
        return False
    return gated.interval.lower >= bound


def has_size_warning(records):
    return "informative_branch_size" in forkline.pool(records, score_range=(0, 1)).warnings


def measure_missing_workers(rng, sizing, missing_count):
    """Ten forks of ten workers report 20 tests each. The true pass rate is 0.8."""
    is_sound = sizing.startswith("sound")
    deviation = 0.1 if is_sound else 0.4
    rates = special.ndtr(np.hypot(1, deviation) * special.ndtri(0.8) + rng.normal(0, deviation, 10))
    order, forks = np.argsort(-rates), np.repeat(np.arange(10), 10)
    if is_sound:
        forks = rng.permutation(forks) if sizing == "sound" else rng.integers(10, size=105)
    else:  # The three best or worst forks get further workers, in the ratio 3 : 2 : 1.
        order = order[::-1] if sizing == "worst lost" else order
        forks = np.append(forks, np.resize(order[[0, 1, 0, 2, 1, 0]], missing_count))
    forks = forks.tolist()
    complete = [
        build_worker(n, draw_passes(rng, rates[fork], 20).tolist(), 20 * n, fork)
        for n, fork in enumerate(forks)
    ]
    if sizing == "best grown, failures lost":
        complete.sort(key=lambda record: -sum(record["scores"].values()))
    reported, bound = complete[:-missing_count], 0.45 if is_sound else 0.8
    present = is_incomplete_run_passed(reported, missing_count, bound)

    def complete_with_failures(fork_indexes):
        pairs = enumerate(fork_indexes, len(complete))
        return reported + [build_worker(n, [0] * 20, 20 * n, fork) for n, fork in pairs]

    counts = np.bincount([int(x["lineage"][1].removeprefix("fork-")) for x in reported])
    largest, evened = [int(counts.argmax())] * missing_count, []
    for _ in range(missing_count):
        evened.append(int(counts.argmin()))
        counts[evened[-1]] += 1
    warns_in_one_fork = has_size_warning(complete_with_failures(largest))
    return {
        "present": present,
        "one fork": present and not warns_in_one_fork,
        "one fork, unless the forks can be equal": present
        and not (warns_in_one_fork and counts.min() != counts.max()),
        "smallest forks": present and not has_size_warning(complete_with_failures(evened)),
        "(complete run warns)": has_size_warning(complete),
    }


def measure_pruned_forks(rng, selection):
    """Forks have 50 normal scores each, and effects with the standard deviation 0.3."""
    effects = rng.normal(0, 0.3, 32)
    is_kept = {
        "lower half pruned": effects > 0,
        "lower half pruned, renumbered": effects > 0,
        "pruned by a normal curve": rng.random(32) < np.exp(-((effects - 0.6) ** 2) / 0.5),
        "sound": np.arange(32) < 16,
        "sound, arbitrary numbers": rng.permutation(32) < 16,
    }[selection]
    numbers = np.flatnonzero(is_kept)
    if selection in ("lower half pruned, renumbered", "pruned by a normal curve"):
        numbers = np.arange(len(numbers))
    rows = rng.normal(effects[is_kept, None], 1, (len(numbers), 50))
    records = [
        build_worker(n, row.tolist(), 50 * n, n)
        for n, row in zip(numbers.tolist(), rows, strict=True)
    ]
    present = is_passed(records, at_least=-0.35 if selection.startswith("sound") else 0)
    skewness = stats.skew(rows.mean(axis=1))
    return {
        "present": present,
        "refuse a skewness over 0.5": present and skewness <= 0.5,
        "refuse any positive skewness": present and skewness <= 0,
        "refuse skipped numbers": present and numbers.max() + 1 == len(numbers),
    }


def measure_start_times(rng, schedule):
    """40 forks of 20 tests run for about 600 s. An execution that dies would have scored 0."""
    is_biased = schedule.startswith("a fifth die")
    is_late = rng.random(40) < 0.2
    starts = rng.exponential(5, 40)
    starts += {
        "a fifth die at the end": 600 * is_late,
        "a fifth die at the start": 5 * is_late,
        "sound, all at once": 0,
        "sound, a fifth wait for a sandbox": 600 * is_late,
        "sound, eight at a time": 600 * (np.arange(40) // 8),
    }[schedule]
    scores = draw_passes(rng, 0.9, (40, 20)).tolist()

    def decide(retries):
        records = [
            build_worker(n, row, 20 * n, n) | {"trial": "0", "retry": int(retries[n])}
            for n, row in enumerate(scores)
        ]
        return is_passed(records, at_least=0.72 if is_biased else 0.8)

    deviation = np.median(abs(starts - np.median(starts)))
    return {
        "present": decide(START_TIME + starts),
        "any later start is a retry": decide(starts.astype(int) > int(starts.min())),
        "an outlier is a retry": decide(starts > np.median(starts) + 20 * deviation),
        "a minute later is a retry": decide(starts > starts.min() + 60),
    }


def measure_dropped_repeats(rng, design):
    """Two models attempt 400 tests four times. A sound candidate is better by 0.1."""
    is_sound = design.startswith("sound")
    a, b = (draw_passes(rng, rate, (400, 4)).tolist() for rate in (0.5 + 0.1 * is_sound, 0.5))
    dropped = {
        "opposite drops in all tests but one": range(1, 400),
        "opposite drops in all tests": range(400),
        "sound, one test has a further repeat": range(1, 400),
        "sound, half of the tests have one": range(200, 400),
        "sound, equal lists": range(400),
    }[design]
    for test in dropped:
        a[test].pop(3 if is_sound else int(np.argmin(a[test])))
        b[test].pop(3 if is_sound else int(np.argmax(b[test])))

    def decide(size):
        runs = ([build_worker(0, [x + [None] * (size - len(x)) for x in y], 0)] for y in (a, b))
        return is_passed(*runs, at_least=0)

    return {"present": decide(0), "the longest list is expected": decide(max(map(len, a + b)))}


def check_equal_records():
    """Build each pair of designs from their own definitions, and assert equal records."""
    rng = np.random.default_rng(0)

    # Every fork runs ten workers. Then fork 0 runs eight more, or eight forks run one more each.
    rows = draw_passes(rng, 0.8, (108, 20)).tolist()
    even = [build_worker(n, row, 20 * n, n % 10) for n, row in enumerate(rows)]
    uneven = even[:100] + [build_worker(n, [0] * 20, 20 * n, 0) for n in range(100, 108)]
    assert even[:100] == uneven[:100]
    assert (has_size_warning(uneven), has_size_warning(even)) == (True, False)
    lower = gate_records(even[:100], 8, allow_informative_branch_size=False).interval.lower
    lowers = [round(forkline.pool(run).interval.lower, 3) for run in (even, uneven)]
    print(f"missing workers: the gate has {lower:.3f}, the complete runs {lowers}")

    # N(0, 0.3^2), kept with the probability exp(-(x - 0.6)^2 / (2 * 0.5^2)), is normal again.
    grid = np.linspace(-3, 3, 60_001)
    kept = stats.norm.pdf(grid, 0, 0.3) * np.exp(-((grid - 0.6) ** 2) / 0.5)
    variance = 1 / (1 / 0.3**2 + 1 / 0.5**2)
    mean = variance * 0.6 / 0.5**2
    sound = stats.norm.pdf(grid, mean, variance**0.5)
    assert np.allclose(kept / kept.sum(), sound / sound.sum(), rtol=1e-9, atol=0)
    print(f"pruned forks: true means 0 and {mean:.3f}, standard deviation {variance**0.5:.3f}")

    # An execution is (shard, start time, scores). One that dies has no scores, and counts as 0.
    rows = [[1] * 18 + [0] * 2] * 20
    queued = [(n, START_TIME + 600 * (n < 10), row) for n, row in enumerate(rows)]
    dying = [(n, START_TIME, None if n < 10 else row) for n, row in enumerate(rows)]
    dying += [(n, START_TIME + 600, rows[n]) for n, _, row in dying if row is None]
    assert sorted(x for x in dying if x[2]) == queued
    means = [np.mean([row or [0] * 20 for _, _, row in run[:20]]) for run in (dying, queued)]
    print(f"start times: true scores {means[0]:.2f} and {means[1]:.2f}")

    # A passes half of four attempts, drops the lowest and shuffles the rest. A sound model with
    # three attempts has such lists if each test draws its pass rate from `rates`. B is A's mirror.
    counts = stats.binom.pmf(np.arange(5), 4, 0.5)
    dropping = np.array([counts[0], counts[1], counts[2], counts[3] + counts[4]])
    rates = np.linspace(0, 1, 101)
    weights, residual = optimize.nnls(stats.binom.pmf(np.arange(4)[:, None], 3, rates), dropping)
    assert residual < 1e-12, residual
    print(f"dropped repeats: true differences 0 and {2 * (weights @ rates) - 1:.3f}")


SUITES = {
    "missing workers": (
        measure_missing_workers,
        [
            *product(("worst lost", "best lost", "best grown, failures lost"), (2, 12, 30)),
            *product(("sound", "sound, uneven"), (2, 8)),
        ],
    ),
    "pruned forks": (
        measure_pruned_forks,
        [
            ("lower half pruned",),
            ("lower half pruned, renumbered",),
            ("pruned by a normal curve",),
            ("sound",),
            ("sound, arbitrary numbers",),
        ],
    ),
    "start times": (
        measure_start_times,
        [
            ("a fifth die at the end",),
            ("a fifth die at the start",),
            ("sound, all at once",),
            ("sound, a fifth wait for a sandbox",),
            ("sound, eight at a time",),
        ],
    ),
    "dropped repeats": (
        measure_dropped_repeats,
        [
            ("opposite drops in all tests but one",),
            ("opposite drops in all tests",),
            ("sound, one test has a further repeat",),
            ("sound, half of the tests have one",),
            ("sound, equal lists",),
        ],
    ),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    parser.add_argument("--trials", type=int, default=200)
    arguments = parser.parse_args()
    for suite in arguments.suites:
        measure, designs = SUITES[suite]
        for design in designs:
            rng = np.random.default_rng(zlib.crc32(repr(design).encode()))
            rows = [measure(rng, *design) for _ in range(arguments.trials)]
            cells = (f"{key} {np.mean([row[key] for row in rows]):.1%}" for key in rows[0])
            print(suite, design, *cells, sep=" | ", flush=True)
    check_equal_records()


if __name__ == "__main__":
    main()
