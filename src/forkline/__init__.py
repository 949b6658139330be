"""Pool estimates from forked eval sandboxes into one honest confidence interval.

Names are imported on first use, so a sandbox that only submits never loads NumPy or Numba.
"""

import importlib
from typing import TYPE_CHECKING

from forkline.errors import (
    ConflictError,
    CorruptDataError,
    ForbiddenError,
    ForklineError,
    InvalidRecordError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    OverloadedError,
    RunDeletedError,
    RunExistsError,
    RunIncompleteError,
    RunNotFoundError,
    RunSealedError,
    StorageFullError,
    UnauthenticatedError,
    UnavailableError,
    UnreachableError,
)

if TYPE_CHECKING:
    from forkline.analysis.offline_analyses import (
        find_regressions,
        rank_runs,
        read_runs,
        summarize_tests,
    )
    from forkline.client import AsyncClient, Client
    from forkline.gates.gate_schema import GateReport
    from forkline.importers import read_records
    from forkline.pooling.comparison import compare, evaluate_gate, evaluate_policy
    from forkline.pooling.partial import Partial
    from forkline.pooling.planning import plan
    from forkline.pooling.pool import explain, pool
    from forkline.records import Record
    from forkline.results import Comparison, Explanation, Interval, Result
    from forkline.schema import RunInfo

__all__ = [
    "AsyncClient",
    "Client",
    "Comparison",
    "ConflictError",
    "CorruptDataError",
    "Explanation",
    "ForbiddenError",
    "ForklineError",
    "GateReport",
    "Interval",
    "InvalidRecordError",
    "InvalidRequestError",
    "LimitExceededError",
    "NotFoundError",
    "OverloadedError",
    "Partial",
    "Record",
    "Result",
    "RunDeletedError",
    "RunExistsError",
    "RunIncompleteError",
    "RunInfo",
    "RunNotFoundError",
    "RunSealedError",
    "StorageFullError",
    "UnauthenticatedError",
    "UnavailableError",
    "UnreachableError",
    "compare",
    "evaluate_gate",
    "evaluate_policy",
    "explain",
    "find_regressions",
    "plan",
    "pool",
    "rank_runs",
    "read_records",
    "read_runs",
    "summarize_tests",
]

_MODULES_BY_NAME = {
    "AsyncClient": "client",
    "Client": "client",
    "Comparison": "results",
    "Explanation": "results",
    "GateReport": "gates.gate_schema",
    "Interval": "results",
    "Partial": "pooling.partial",
    "Record": "records",
    "Result": "results",
    "RunInfo": "schema",
    "compare": "pooling.comparison",
    "evaluate_gate": "pooling.comparison",
    "evaluate_policy": "pooling.comparison",
    "explain": "pooling.pool",
    "plan": "pooling.planning",
    "pool": "pooling.pool",
    "read_records": "importers",
    "find_regressions": "analysis.offline_analyses",
    "rank_runs": "analysis.offline_analyses",
    "read_runs": "analysis.offline_analyses",
    "summarize_tests": "analysis.offline_analyses",
}

# Hidden from type checkers, which would otherwise accept any misspelled attribute.
if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        if name not in _MODULES_BY_NAME:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        try:
            module = importlib.import_module(f"{__name__}.{_MODULES_BY_NAME[name]}")
        except ModuleNotFoundError as error:
            if _MODULES_BY_NAME[name].startswith(("analysis.", "pooling.", "importers")):
                error.msg += f": forkline.{name} needs the package forkline, not forkline-client"
            raise
        globals()[name] = value = getattr(module, name)
        return value

    def __dir__() -> list[str]:
        return __all__
