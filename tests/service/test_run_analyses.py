"""A node's loop over the queries of an analysis."""

import asyncio

import pytest

from forkline.analysis.analysis_schema import AnalysisOptions
from forkline.analysis.gate_queries import AnalyzedRun
from forkline.analysis.ranks import compute_ranking
from forkline.errors import ConflictError, RequestDroppedError
from forkline.service.run_analyses import MAX_CONCURRENT_GATES, answer_analysis


def test_no_further_gate_starts_after_the_client_has_left():
    class RefusingRuns:
        gate_count, has_client_left = 0, False

        async def evaluate_gate(self, run_ids, overrides, gate):
            self.gate_count += 1
            await asyncio.sleep(0)
            self.has_client_left = True
            raise ConflictError("refused")

    runs = RefusingRuns()
    analysis = compute_ranking([AnalyzedRun(f"r{x}") for x in range(50)], AnalysisOptions())
    with pytest.raises(RequestDroppedError):
        asyncio.run(answer_analysis(runs, analysis, {}, lambda: runs.has_client_left))
    assert runs.gate_count == MAX_CONCURRENT_GATES
