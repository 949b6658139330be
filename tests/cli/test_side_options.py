"""What a baseline declares about its workers does not apply to the candidate."""

import pytest


@pytest.mark.parametrize("is_candidate_a_run", [False, True])
@pytest.mark.parametrize("option", [("--branch-depth", 0), ("--fixed-kind", "prompt")])
def test_baseline_option_does_not_narrow_the_candidate(
    run_on_cluster, write_records, run_id, option, is_candidate_a_run
):
    has_prompts = option[0] == "--fixed-kind"

    def write_run(name, pass_counts):
        records = [
            {
                "worker_id": f"w{i}",
                "lineage": ["root", f"f{i // 4 if has_prompts else i % 4}"],
                "scores": {f"t{i}-{n}": int(n < pass_counts[i % 4]) for n in range(20)},
                "evidence": {"prompt": [f"p{i % 4 * has_prompts}"]},
            }
            for i in range(40)
        ]
        return write_records(records, name)

    candidate, baseline = write_run("a.jsonl", [10, 14, 17, 19]), write_run("b.jsonl", [13] * 4)
    run_on_cluster("runs", "submit", run_id, baseline, "--create", "--seal", *option)
    if is_candidate_a_run:
        run_on_cluster("runs", "submit", f"{run_id}-a", candidate, "--create", "--seal")
        candidate = f"{run_id}-a"
    gate = ["compare", candidate, run_id, "--at-least", 0]

    run_on_cluster(*gate, exit_code=2 if has_prompts and is_candidate_a_run else 3)
    run_on_cluster(*gate, *option)
