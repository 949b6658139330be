"""A call of every method of `Client`, for the tests of what all methods promise."""

import inspect

from forkline import Client
from forkline.backup_schema import (
    RestoreCompletion,
    RestoredRunRequest,
    RunRestoration,
    SegmentRestoration,
)
from forkline.client.batches import RequestBatch, encode_json

METHOD_NAMES = sorted(
    name for name, _ in inspect.getmembers(Client, callable) if not name.startswith("_")
)
METHOD_NAMES.remove("close")
RECORD = {"worker_id": "w1", "scores": {"t1": 1, "t2": 0, "t3": None}}


def build_calls(run_id):
    """Return the positional and keyword arguments by method. A cluster refuses some of them."""
    batch, absent_id = RequestBatch(encode_json(RECORD), 1), f"{run_id}-absent"
    run_methods = """
        get_run get_submission_options get_roster export_roster get_missing_workers
        issue_request_id pin_run unpin_run get_result export_result get_explanation get_survey
        count_late_records export_ndjson export_records get_run_content get_run_versions
        download_archive"""
    cluster_methods = """
        list_runs get_cluster_status list_changes initialize_cluster promote_cluster start_scrub"""
    arguments = {
        "create_run": [run_id],
        "submit": [run_id, RECORD],
        "submit_many": [run_id, [RECORD, RECORD | {"worker_id": "w2"}]],
        "submit_batch": [run_id, batch],
        "submit_batches": [run_id, [batch]],
        **{name: [run_id] for name in run_methods.split()},
        **{name: [] for name in cluster_methods.split()},
        **{name: [[run_id]] for name in ["find_runs", "summarize_tests", "export_scores"]},
        **{name: [[run_id, absent_id]] for name in ["rank_runs", "find_regressions"]},
        "edit_labels": [run_id, {"model": "m7"}],
        "compare": [run_id, run_id],
        "evaluate_gate": [run_id],
        "evaluate_policy": ["[[check]]\nname = 'a'\nat_least = 0", run_id],
        "seal": [run_id],
        "delete_run": [run_id],
        **{name: ["absent"] for name in ["drain_node", "undrain_node", "remove_node"]},
        "accept_losses": [[absent_id]],
        "begin_restore": [run_id, 1.0, RestoredRunRequest()],
        "restore_records": [absent_id, batch],
        "restore_run": [absent_id, RunRestoration(created_at=1.0)],
        "finish_restore": [absent_id, RestoreCompletion(labels={}, is_pinned=False)],
        "upload_archive": [absent_id, "0", 0, b"x"],
        "restore_archived_run": [absent_id, {}],
        "list_segments": ["0" * 32],
        "restore_segment": [SegmentRestoration(cluster_id="0" * 32, segment="0")],
    }
    options = {"create_run": {"roster": ["w1", "w2"]}, "evaluate_gate": {"at_least": 0}}
    assert sorted(arguments) == METHOD_NAMES
    return {name: (values, options.get(name, {})) for name, values in arguments.items()}


def call_method(client, name, arguments, options):
    """Return the method's result, and that of an iterator as a list."""
    result = getattr(client, name)(*arguments, **options)
    return list(result) if inspect.isgenerator(result) else result
