"""The named designs of the per-test calibration. Each bounds its width, and none is exempt."""

from dataclasses import replace

from calibration.score_designs import Effects, ScoreDesign

_FORKED = Effects(branch=0.2, subfork=0.1, worker=0.1, interaction=0.3, noise=0.5)
_CLUSTERED = Effects(cluster=0.6)
_SHARDS = ScoreDesign(lineage="none")
_CORE = ScoreDesign(_FORKED, shared_count=30, own_count=5)
_PASS_FAIL_CLUSTERS = replace(_SHARDS, effects=_CLUSTERED, score="pass_fail")
_STRAYS = ScoreDesign(Effects(branch=0.2), (5,) * 12, branch_depth=2)
_PAIR = ScoreDesign(Effects(noise=0.3), statistic="difference")
_FORKED_PAIR = replace(_PAIR, effects=Effects(branch=0.1, noise=0.3))
_ZIPF_WEIGHTS = tuple(1 / rank**1.3 for rank in range(1, 13))

SCORE_SCENARIOS = {
    # Tests
    "shards": _SHARDS,
    "shared_core": ScoreDesign(lineage="flat", shared_count=45, own_count=5, score="pass_fail"),
    "zipf": ScoreDesign(_FORKED, layout="zipf", own_count=25, score="pass_fail"),
    "seeds_without_lineage": ScoreDesign(
        Effects(worker=0.3, noise=0.5), (1,) * 5, "none", shared_count=80, own_count=0
    ),
    "repeats": replace(_SHARDS, effects=Effects(noise=1), repeat_count=4, score="pass_fail"),
    "one_record_for_each_trial": ScoreDesign(
        Effects(noise=1), (30,) * 4, "none", own_count=1, layout="seeds", score="pass_fail"
    ),
    "reexecutions": replace(_CORE, reexecuted_count=16),
    "pass_rate_of_99": replace(_SHARDS, score="pass_fail", rate=0.99),
    "graded": replace(_SHARDS, own_count=2, score="graded", rate=0.9, max_width_ratio=1.7),
    "lognormal": replace(_SHARDS, own_count=3, score="lognormal"),
    "lognormal_32_tests": replace(_SHARDS, own_count=1, score="lognormal", max_width_ratio=1.7),
    "slice": replace(_CORE, slice_stride=4),
    # Forks
    "forks": _CORE,
    "forks_on_the_same_tests": replace(_CORE, shared_count=0, own_count=20, layout="seeds"),
    "forks_at_97": replace(_CORE, own_count=20, score="pass_fail", rate=0.97),
    "uneven_branches": replace(_CORE, branch_sizes=(20, 8, 4, 3, 2, 1, 1), max_width_ratio=2),
    "dominant_branch": replace(_CORE, branch_sizes=(34,) + (1,) * 6, max_width_ratio=2.5),
    "two_branches": replace(_CORE, branch_sizes=(8, 8), max_width_ratio=5),
    "rare_failing_branch": ScoreDesign(
        Effects(test=0.3, branch=0.6), (2,) * 5, score="pass_fail", rate=0.92, max_width_ratio=2.5
    ),
    "one_stray": replace(_STRAYS, stray_count=1),
    "two_strays": replace(_STRAYS, stray_count=2),
    "three_strays": replace(_STRAYS, stray_count=3),
    # At 1 degree of freedom, the median t interval is 4.4 times as wide as the normal one.
    "small_fork": ScoreDesign(Effects(branch=0.3), (30, 1), own_count=50, max_width_ratio=5.5),
    "exact_clones": ScoreDesign(
        Effects(worker=0.3, noise=0.5), (1,) * 8, "flat", shared_count=10, clone_count=30
    ),
    # Clusters
    "clusters": replace(_PASS_FAIL_CLUSTERS, cluster_weights=(1,) * 20),
    "uneven_clusters": replace(
        _PASS_FAIL_CLUSTERS, cluster_weights=_ZIPF_WEIGHTS, max_width_ratio=2
    ),
    "clusters_in_branches": ScoreDesign(
        Effects(cluster=0.4, branch=0.1), cluster_weights=(1,) * 16, are_clusters_sharded=True
    ),
    "rare_failing_cluster": replace(
        _PASS_FAIL_CLUSTERS,
        effects=Effects(test=0.3, cluster=1),
        cluster_weights=(1,) * 6,
        rate=0.9,
        max_width_ratio=2.5,
    ),
    "clusters_that_fail_whole": replace(
        _PASS_FAIL_CLUSTERS,
        effects=Effects(test=0, cluster=1),
        cluster_weights=(1,) * 8,
        rate=0.85,
        max_width_ratio=2.5,
    ),
    # Shared IDs
    "shared_prompts": ScoreDesign(Effects(prompt=0.3), prompt_count=8),
    "inert_prompts": ScoreDesign(prompt_count=8),
    "prompts_on_shared_tests": replace(_CORE, effects=replace(_FORKED, prompt=0.3), prompt_count=8),
    "prompts_and_models": ScoreDesign(
        Effects(prompt=0.3, model=0.3), prompt_count=6, model_count=6, max_width_ratio=1.7
    ),
    # Repeated attempts
    "pass_at_2": replace(
        _SHARDS, effects=Effects(noise=1), repeat_count=4, score="pass_fail", statistic="pass_at_2"
    ),
    "pass_hat_2_over_branches": ScoreDesign(
        Effects(branch=0.3, noise=1),
        (1,) * 6,
        shared_count=100,
        own_count=0,
        score="pass_fail",
        statistic="pass_hat_2",
    ),
    # Comparisons
    "pair": replace(_PAIR, lineage="none", score="pass_fail"),
    "pair_uncorrelated": replace(_PAIR, lineage="none", correlation=0),
    "pair_at_97": replace(
        _PAIR, lineage="none", score="pass_fail", rate=0.97, other_rate=0.95, max_width_ratio=1.7
    ),
    "pair_aligned_forks": _FORKED_PAIR,
    "pair_shifted_forks": replace(_FORKED_PAIR, offset=20),
    "pair_forks_on_the_same_tests": replace(_FORKED_PAIR, layout="seeds"),
    "pair_clusters": replace(
        _PAIR, effects=_CLUSTERED, lineage="none", cluster_weights=(1,) * 12, correlation=0.8
    ),
    "pair_over_all_tests": replace(_PAIR, lineage="none", statistic="all_tests", offset=80),
    "forked_pair_over_all_tests": replace(_FORKED_PAIR, statistic="all_tests", offset=80),
}
