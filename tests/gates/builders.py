"""Builds the evidence of gates from records, as a cluster would for a run that lacks workers."""

import dataclasses

from msgspec.structs import replace

from forkline.gates.bounds import compute_gate_interval
from forkline.gates.completeness import Completeness
from forkline.gates.evidence import GateEvidence, GateInput
from forkline.gates.gate_schema import split_gate_arguments
from forkline.gates.refusals import check_evidence
from forkline.pooling.comparison import compare_stored, survey_reduction
from forkline.pooling.methods import compute_result
from forkline.pooling.pool import LocalReduction, encode_records
from forkline.schema import PoolingOptions

RANGE = (0, 1)


def expect_workers(result, missing_count, state="sealed"):
    expected_count = result.worker_count + missing_count if missing_count else None
    return replace(
        result, state=state, is_incomplete=missing_count > 0, expected_workers=expected_count
    )


def pool_incomplete_run(records, missing_count, partition_count=1, **options):
    options = PoolingOptions(**{"score_range": RANGE} | options)
    reduction = LocalReduction(encode_records(records), options, partition_count)
    columns = dataclasses.replace(reduction.columns, needs_worker_layout=True)
    return expect_workers(reduction.run_rounds(compute_result(columns, options)), missing_count)


def build_gate(runs, missing_counts=(0, 0), state="sealed", **arguments):
    """Return the evidence and the options of a gate on one run or two. The first has `state`."""
    gate, method = split_gate_arguments({"allow_informative_branch_size": True} | arguments)
    options = PoolingOptions(**{"score_range": RANGE} | method)
    stored = [list(encode_records(records)) for records in runs]
    if len(runs) == 1:
        document = replace(pool_incomplete_run(runs[0], missing_counts[0], **method), state=state)
    else:
        item = compare_stored(*stored, options, needs_worker_layout=True)
        a = expect_workers(item.a, missing_counts[0], state)
        document = replace(item, a=a, b=expect_workers(item.b, missing_counts[1]))
    inputs = [
        GateInput(
            name, Completeness(run_id=name), survey_reduction(LocalReduction(records)).summary
        )
        for name, records in zip("ab", stored, strict=False)
    ]
    return GateEvidence(document, options, inputs), gate


def compute_interval(evidence, gate):
    check_evidence(evidence, gate)
    return compute_gate_interval(evidence, gate)


def gate_records(records, missing_count=0, **arguments):
    return compute_interval(*build_gate([records], [missing_count], **arguments))


def gate_difference(records_a, records_b, missing_counts=(0, 0), **arguments):
    return compute_interval(*build_gate([records_a, records_b], missing_counts, **arguments))
