"""Recognizes the results of an agent harness by the keys at the start of a file."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeAlias

from forkline.importers.agents.agent_job import AgentJob
from forkline.importers.agents.harbor import read_harbor_job
from forkline.importers.agents.metr_runs import read_metr_runs
from forkline.importers.agents.swe_bench import read_swe_bench_report
from forkline.importers.agents.tau2_bench import read_tau2_results
from forkline.importers.agents.terminal_bench import read_terminal_bench_run

JobReader: TypeAlias = Callable[[bytes, Path | None], list[AgentJob]]

# The keys are written as by `read_json_head`.
_READERS: list[tuple[set[bytes], JobReader]] = [
    ({b"n_total_trials", b"stats"}, read_harbor_job),
    ({b"results", b"..trial_name", b"..is_resolved"}, read_terminal_bench_run),
    ({b"info", b".num_trials", b".user_info"}, read_tau2_results),
    ({b"resolved_instances", b"total_instances"}, read_swe_bench_report),
    ({b"score_binarized", b"alias", b"task_id", b"run_id"}, read_metr_runs),
]


def find_job_reader(keys: set[bytes]) -> JobReader | None:
    """Return the function that reads a file with the `keys` of `read_json_head`, if any."""
    return next((reader for expected, reader in _READERS if expected <= keys), None)
