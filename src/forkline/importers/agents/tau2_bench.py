"""Results of tau2-bench: one file with every simulation, or the index of a directory."""

from datetime import datetime
from pathlib import Path
from typing import Any

from msgspec import Struct

from forkline.importers.agents.agent_job import AgentJob, Episode, parse_document
from forkline.importers.model.imported_log import hash_content


class _Participant(Struct):
    implementation: str | None = None
    llm: str | None = None
    llm_args: dict[str, Any] | None = None


class _Environment(Struct):
    domain_name: str


class _Info(Struct):
    num_trials: int
    agent_info: _Participant
    user_info: _Participant
    environment_info: _Environment
    max_steps: int | None = None


class _Task(Struct):
    id: str | int


class _Reward(Struct):
    reward: float


class _Simulation(Struct):
    task_id: str | int
    id: str = ""
    trial: int | None = None
    reward_info: _Reward | None = None
    reward: float | None = None  # of an entry of the index
    termination_reason: str | None = None
    agent_cost: float | None = None
    duration: float | None = None

    def get_scores(self) -> dict[str, float | None]:
        if self.termination_reason == "infrastructure_error":  # The harness omits it.
            return {}
        reward = self.reward_info.reward if self.reward_info else self.reward
        return {"reward": reward, "agent_cost": self.agent_cost, "duration": self.duration}


class _Results(Struct):
    info: _Info
    tasks: list[_Task] = []
    simulations: list[_Simulation] = []
    simulation_index: list[_Simulation] | None = None
    timestamp: datetime | None = None


def read_tau2_results(data: bytes, path: Path | None) -> list[AgentJob]:
    """Return the one job of a domain."""
    results = parse_document(data, _Results, "tau2-bench result")
    info, domain = results.info, results.info.environment_info.domain_name
    simulations = results.simulations or results.simulation_index or []
    identity = results.timestamp or sorted(item.id for item in simulations)
    job = AgentJob(
        job_id=f"tau2/{domain}/{hash_content([identity, info.agent_info.llm])[:16]}",
        task=domain,
        task_tag="domain",
        model=info.agent_info.llm,
        metric="reward",
        episodes=[
            Episode(f"{domain}/{item.task_id}", item.get_scores(), name=item.id)
            for item in sorted(simulations, key=lambda item: (item.trial or 0, item.id))
        ],
        start_time=results.timestamp,
        planned_count=info.num_trials * len(results.tasks),
        planned_attempt_count=info.num_trials,
        settings={
            "agent": info.agent_info.implementation,
            "agent.llm_args": info.agent_info.llm_args,
            "max_steps": info.max_steps,
        },
        scoring={"user": [info.user_info.implementation, info.user_info.llm]},
    )
    return [job]
