"""Where the load will be when a new run begins to send records. No I/O.

An orchestrator with a fixed number of sandboxes starts a run as another one ends, so a new run is
taken for the successor of the run that ends next. journal/load-estimates.md has the measurements.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from forkline.metadata.group_layout import Names
from forkline.rpc.transport import PeerRequest
from forkline.service.scaling.balancing_plan import BusyRun

# A run that ends within this time can have a successor, and a new run is expected to send by then.
FORECAST_SECONDS = 5.0
OPEN_RUN_SHARE = 0.03  # of `typical_rate`: the load of any open run, which may become busy


class RunLoad(NamedTuple):
    rate: float
    loads: dict[str, float]  # by node


class LoadForecast(PeerRequest, frozen=True):
    """From the balancer, while any run is busy. Loads are in records a second. Reply: None."""

    loads: dict[str, float]  # by node
    weights: dict[str, float]  # the factor of each node's load
    typical_rate: float  # of a new run that has no predecessor
    busy_run_ids: list[str]  # those that `loads` includes
    ending_runs: dict[str, RunLoad]  # by ID, in the order of their ends


def build_forecast(
    base_loads: Counter[str], runs: Collection[BusyRun], weights: dict[str, float]
) -> LoadForecast:
    """At least one of `runs` must have a rate."""
    loads, ending_runs = base_loads.copy(), {}
    for run in sorted(runs, key=lambda run: run.remaining_seconds):
        loads.update(run_loads := run.compute_loads(run.routed_groups))
        if run.remaining_seconds <= FORECAST_SECONDS:
            ending_runs[run.run_id] = RunLoad(run.rate, dict(run_loads))
    # Runs of one size are replaced in proportion to their rates.
    typical_rate = sum(run.rate**2 for run in runs) / sum(run.rate for run in runs)
    return LoadForecast(dict(loads), weights, typical_rate, [r.run_id for r in runs], ending_runs)


class _Reservation(NamedTuple):
    expires_at: float
    replicas: Names
    rate: float
    predecessor_id: str | None


class ReservedLoads:
    """The last forecast, with each run that was placed since and has yet to send."""

    def __init__(self) -> None:
        self._reservations: dict[str, _Reservation] = {}  # by run ID
        self.adopt_forecast(LoadForecast({}, {}, 0, [], {}), 0)

    def adopt_forecast(self, forecast: LoadForecast, now: float) -> None:
        self._forecast = forecast
        self._loads = Counter[str](forecast.loads)
        self._ending_runs = forecast.ending_runs.copy()  # those without a successor
        reservations, self._reservations = self._reservations, {}
        busy_run_ids = set(forecast.busy_run_ids)
        for run_id, reservation in reservations.items():
            if now < reservation.expires_at:
                # A run that is sending still keeps its predecessor from getting another successor.
                is_busy = run_id in busy_run_ids
                self._add_reservation(
                    run_id, reservation._replace(rate=0) if is_busy else reservation
                )

    def predict_loads(self, open_run_counts: Mapping[str, int]) -> dict[str, float]:
        """Return the weighted load of each node in `open_run_counts` if it takes the next run."""
        _, (rate, freed_loads) = self._find_predecessor()
        weights, open_rate = self._forecast.weights, OPEN_RUN_SHARE * self._forecast.typical_rate
        return {
            name: weights.get(name, 1) * (self._loads[name] - freed_loads.get(name, 0) + rate)
            + open_rate * count
            for name, count in open_run_counts.items()
        }

    def reserve_load(self, run_id: str, replicas: Names, now: float) -> None:
        if run_id not in self._reservations:
            predecessor_id, (rate, _) = self._find_predecessor()
            reservation = _Reservation(now + FORECAST_SECONDS, replicas, rate, predecessor_id)
            self._add_reservation(run_id, reservation)

    def _find_predecessor(self) -> tuple[str | None, RunLoad]:
        no_predecessor = None, RunLoad(self._forecast.typical_rate, {})
        return next(iter(self._ending_runs.items()), no_predecessor)

    def _add_reservation(self, run_id: str, reservation: _Reservation) -> None:
        self._reservations[run_id] = reservation
        self._loads.update(dict.fromkeys(reservation.replicas, reservation.rate))
        if reservation.predecessor_id in self._ending_runs:
            self._loads.subtract(self._ending_runs.pop(reservation.predecessor_id).loads)
