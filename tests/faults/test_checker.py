"""The checker accepts a correct history, and names the guarantee that an altered one violates."""

import json
import math
import random

import msgspec
import pytest
from msgspec.structs import replace

import forkline
from tests.faults.checker import check_history, check_history_file
from tests.faults.history import LOSS_PERIODS_SUFFIX, NO_REPLY, Operation
from tests.faults.lifecycle import CONFIG_DEFAULTS
from tests.faults.results import SentRecord, find_evidence_errors, find_field_errors
from tests.faults.workload import generate_record

rng = random.Random(0)
# Acknowledged, acknowledged, read but never acknowledged, acknowledged, late, never sent.
A, B, C, D, LATE, UNSENT = (generate_record(rng, []) for _ in range(6))
SEALED = [A, B, C, D]


def list_ids(lines):
    return [forkline.Record.from_dict(json.loads(line)).record_id for line in lines]


def encode_result(lines, state, *, is_labelled=True, **changes):
    result = json.loads(msgspec.json.encode(forkline.pool(map(json.loads, lines))))
    label = {"record_ids": sorted(list_ids(lines))} if is_labelled else {}
    return msgspec.json.encode(
        result | {"run_id": "run", "state": state} | changes | label
    ).decode()


def encode_receipt(lines, late_lines=()):
    late = {"code": "run_sealed", "late_record_ids": list_ids(late_lines)} if late_lines else {}
    return json.dumps({"record_ids": list_ids(lines), **late})


def encode_run(state, **changes):
    return json.dumps(CONFIG_DEFAULTS | {"run_id": "run", "state": state} | changes)


def encode_explanation(lines, state):
    return f'{{"result":{encode_result(lines, state, is_labelled=False)},"branch_count":1}}'


def encode_marked_export(lines):
    marks = {"metadata": {"forkline_incomplete": "run 'run' was not sealed"}}
    return "\n".join(json.dumps(json.loads(line) | marks) for line in lines)


def build_history():
    """Return sequential operations by name."""
    steps = {
        "create": ("create", "{}", 201, encode_run("open")),
        "empty_seal": ("seal", "", 409, '{"code": "run_incomplete"}'),
        "submit": ("submit", f"{A}\n{B}\n{A}", 200, encode_receipt([A, B, A])),
        "timeout": ("submit", C, NO_REPLY, "TimeoutError()"),
        "first_read": ("labelled_read", "", 200, encode_result([A, B, C], "provisional")),
        "open_export": ("export", "", 200, encode_marked_export([A, B, C])),
        "second_read": ("labelled_read", "", 200, encode_result([A, B, C], "provisional")),
        "last_submit": ("submit", D, 200, encode_receipt([D])),
        "seal": ("seal", "", 200, encode_result(SEALED, "sealed", is_labelled=False)),
        "export": ("export", "", 200, "\n".join(SEALED)),
        "late_submit": ("submit", f"{A}\n{LATE}", 409, encode_receipt([A, LATE], [LATE])),
        "sealed_read": ("labelled_read", "", 200, encode_result(SEALED, "sealed")),
        "explain": ("explain", "", 200, encode_explanation(SEALED, "sealed")),
        "describe": ("describe", "", 200, encode_run("sealed")),
        "list": ("list", "", 200, f'{{"runs": [{encode_run("sealed")}]}}'),
        "export_without_late": ("export", "", 200, encode_marked_export(SEALED)),
        "late_export": ("late_export", "", 200, LATE),
        "delete": ("delete", "", 204, ""),
        "deleted_seal": ("seal", "", 410, '{"code": "run_deleted"}'),
    }
    return {
        name: Operation(
            kind=kind,
            run_id="run",
            url="node",
            request=request,
            started_at=index,
            ended_at=index + 0.5,
            status=status,
            response=response,
        )
        for index, (name, (kind, request, status, response)) in enumerate(steps.items())
    }


def find_violated(history, loss_periods=()):
    return {violation.guarantee for violation in check_history(history.values(), loss_periods)[0]}


def build_changed_read(field, change):
    value = json.loads(encode_result([A, B, C], "provisional"))[field]
    return {"response": encode_result([A, B, C], "provisional", **{field: change(value)})}


def build_sealed_reply(lines, **options):
    return {"status": 200, "response": encode_result(lines, "sealed", **options)}


def build_provisional_reply(lines, **options):
    return {"response": encode_result(lines, "provisional", **options)}


# Guarantee, operation, and a function that returns the operation's changed fields.
VIOLATIONS = {
    "read_lacks_acknowledged": (
        "durability",
        "first_read",
        lambda: build_provisional_reply([A, C]),
    ),
    "export_lacks_acknowledged": ("durability", "export", lambda: {"response": f"{A}\n{B}\n{C}"}),
    "late_record_lost": ("durability", "late_export", lambda: {"response": ""}),
    "acknowledged_after_seal": (
        "durability",
        "late_submit",
        lambda: {"status": 200, "response": encode_receipt([A, LATE])},
    ),
    "run_forgotten": (
        "durability",
        "first_read",
        lambda: {"status": 404, "response": '{"code": "run_not_found"}'},
    ),
    "deleted_unasked": (
        "durability",
        "first_read",
        lambda: {"status": 410, "response": '{"code": "run_deleted"}'},
    ),
    "one_bit_of_estimate": (
        "determinism",
        "first_read",
        lambda: build_changed_read("estimate", lambda value: math.nextafter(value, 1)),
    ),
    "one_bit_of_sealed_disagreement": (
        "determinism",
        "seal",
        lambda: build_sealed_reply(SEALED, is_labelled=False, disagreement={"q": 5e-324}),
    ),
    "evidence_counted_twice": (
        "evidence",
        "first_read",
        lambda: build_changed_read("distinct_evidence", lambda d: d | {"count": d["count"] + 1}),
    ),
    "interval_below_floor": (
        "evidence",
        "first_read",
        lambda: build_changed_read("interval", lambda i: i | {"upper": i["lower"] + 0.01}),
    ),
    "read_goes_backward": (
        "monotonic_reads",
        "second_read",
        lambda: build_provisional_reply([A, B]),
    ),
    "unlabelled_read_goes_backward": (
        "monotonic_reads",
        "second_read",
        lambda: {"kind": "read", **build_provisional_reply([A, B], is_labelled=False)},
    ),
    "wrong_label": (
        "monotonic_reads",
        "first_read",
        lambda: build_changed_read("record_set_digest", lambda _: "0" * 64),
    ),
    "sealed_twice": ("single_seal", "sealed_read", lambda: build_sealed_reply([*SEALED, LATE])),
    "reopened": ("single_seal", "sealed_read", lambda: build_provisional_reply(SEALED)),
    "sealed_after_delete": (
        "single_seal",
        "deleted_seal",
        lambda: build_sealed_reply(SEALED, is_labelled=False),
    ),
    "acknowledged_after_delete": (
        "single_seal",
        "deleted_seal",
        lambda: {"kind": "submit", "request": A, "status": 200, "response": encode_receipt([A])},
    ),
    "receipt_out_of_order": ("contract", "submit", lambda: {"response": encode_receipt([B, A, A])}),
    "invented_record": ("contract", "late_export", lambda: {"response": f"{LATE}\n{UNSENT}"}),
    "exported_twice": ("contract", "export", lambda: {"response": "\n".join([*SEALED, A])}),
    "sealed_record_called_late": (
        "contract",
        "late_submit",
        lambda: {"response": encode_receipt([A, LATE], [A, LATE])},
    ),
    "complete_run_refused": (
        "contract",
        "seal",
        lambda: {"status": 409, "response": '{"code": "run_incomplete"}'},
    ),
    "incomplete_run_sealed": ("contract", "create", lambda: {"request": '{"expected_workers": 5}'}),
    "seal_reply_is_provisional": (
        "contract",
        "seal",
        lambda: build_provisional_reply(SEALED, is_labelled=False),
    ),
    "result_of_another_run": (
        "contract",
        "first_read",
        lambda: build_changed_read("run_id", str.upper),
    ),
    "wrong_is_incomplete": (
        "contract",
        "first_read",
        lambda: build_changed_read("is_incomplete", lambda _: True),
    ),
    "wrong_worker_count": (
        "contract",
        "first_read",
        lambda: build_changed_read("worker_count", lambda count: count + 1),
    ),
    "wrong_naive_estimate": (
        "contract",
        "first_read",
        lambda: build_changed_read("naive", lambda naive: naive | {"estimate": 0.5}),
    ),
    "config_changed": (
        "contract",
        "describe",
        lambda: {"response": encode_run("sealed", confidence=0.9)},
    ),
    "counted_twice": (
        "contract",
        "describe",
        lambda: {"response": json.dumps(json.loads(encode_run("sealed")) | {"received_count": 99})},
    ),
    "unlisted_run": ("durability", "list", lambda: {"response": '{"runs": []}'}),
    "listed_as_open": (
        "single_seal",
        "list",
        lambda: {"response": f'{{"runs": [{encode_run("open")}]}}'},
    ),
    "described_as_open": ("single_seal", "describe", lambda: {"response": encode_run("open")}),
    "explanation_differs": (
        "single_seal",
        "explain",
        lambda: {"response": encode_explanation([*SEALED, LATE], "sealed")},
    ),
    "late_before_provisional_read": (
        "single_seal",
        "timeout",
        lambda: {"request": LATE, "status": 409, "response": encode_receipt([LATE], [LATE])},
    ),
    "created_after_delete": (
        "single_seal",
        "deleted_seal",
        lambda: {"kind": "create", "status": 200, "response": encode_run("open")},
    ),
    "refused_record_stored": (
        "contract",
        "timeout",
        lambda: {"status": 429, "response": '{"code": "overloaded"}'},
    ),
    "exported_record_altered": (
        "durability",
        "late_export",
        lambda: {"response": json.dumps(json.loads(LATE) | {"metadata": {"attempt": 1}})},
    ),
    "open_export_unmarked": ("contract", "open_export", lambda: {"response": f"{A}\n{B}\n{C}"}),
    "export_without_late_unmarked": (
        "contract",
        "export_without_late",
        lambda: {"response": "\n".join(SEALED)},
    ),
    "late_export_marked_for_other_run": (
        "contract",
        "late_export",
        lambda: {"response": encode_marked_export([LATE]).replace("incomplete", "late_records")},
    ),
    "late_export_marked": (
        "contract",
        "late_export",
        lambda: {"response": encode_marked_export([LATE])},
    ),
    "export_with_other_options": (
        "contract",
        "late_export",
        lambda: {
            "response": json.dumps(
                json.loads(LATE) | {"metadata": {"forkline_options": '{"metric":"x"}'}}
            )
        },
    ),
    "complete_export_marked": (
        "contract",
        "export",
        lambda: {"response": encode_marked_export(SEALED)},
    ),
    "unlisted_read_is_not_kept": (
        "monotonic_reads",
        "first_read",
        lambda: {"kind": "read", **build_provisional_reply([A, B, C, UNSENT], is_labelled=False)},
    ),
    "internal_error": (
        "contract",
        "timeout",
        lambda: {"status": 500, "response": '{"code": "internal_error"}'},
    ),
}


def test_correct_history_passes():
    violations, counts = check_history(build_history().values())

    assert violations == []
    assert (counts["acknowledged_records"], counts["late_records"]) == (3, 1)
    assert (counts["provisional_results"], counts["sealed_runs"]) == (2, 1)


@pytest.mark.parametrize("name", VIOLATIONS)
def test_injected_violation_is_found(name):
    guarantee, operation_name, build_changes = VIOLATIONS[name]
    history = build_history()
    history[operation_name] = replace(history[operation_name], **build_changes())

    assert guarantee in find_violated(history)


def build_history_with_expected_workers(expected_count, **marks):
    """Return a history that seals two workers, and whose export has `marks`."""
    history = build_history()
    history = {name: history[name] for name in ("create", "submit", "seal", "export")}
    config = {"expected_workers": expected_count}
    metadata = {f"forkline_{name}": text for name, text in marks.items() if text}
    fields = {"metadata": metadata} if metadata else {}
    for name, changes in {
        "create": {"request": json.dumps(config), "response": encode_run("open", **config)},
        "seal": {"request": '{"allow_incomplete": true}'}
        | build_sealed_reply([A, B], is_labelled=False, is_incomplete=expected_count > 2, **config),
        "export": {"response": "\n".join(json.dumps(json.loads(x) | fields) for x in (A, B))},
    }.items():
        history[name] = replace(history[name], **changes)
    return history


@pytest.mark.parametrize(
    ("gap", "workers", "expected"),
    [
        ("run 'run' was sealed with 2 of 5 workers", "2 of 5", set()),
        (None, "2 of 5", {"contract"}),
        ("run 'run' was sealed with 2 of 5 workers", None, {"contract"}),
        ("run 'run' was not sealed", None, {"contract"}),
    ],
)
def test_export_of_an_incomplete_run_must_be_marked(gap, workers, expected):
    history = build_history_with_expected_workers(5, incomplete=gap, workers=workers)
    assert find_violated(history) == expected


@pytest.mark.parametrize("workers", ["2 of 2", None, "2 of 3", "1 of 2"])
@pytest.mark.parametrize("overlaps_seal", [False, True])
def test_export_of_a_sealed_run_must_state_its_workers(workers, overlaps_seal):
    history = build_history_with_expected_workers(2, workers=workers)
    if overlaps_seal:
        history["export"] = replace(history["export"], started_at=history["seal"].started_at)
    assert find_violated(history) == (set() if workers == "2 of 2" else {"contract"})


@pytest.mark.parametrize(("workers", "expected"), [(None, set()), ("2 of 2", {"contract"})])
def test_export_that_overlaps_the_seal_may_describe_the_open_run(workers, expected):
    gap = "run 'run' was not sealed"
    history = build_history_with_expected_workers(2, incomplete=gap, workers=workers)
    history["export"] = replace(history["export"], started_at=history["seal"].started_at)
    assert find_violated(history) == expected


@pytest.mark.parametrize("workers", ["2 of 2", None, "2 of 3"])
def test_export_must_state_the_expected_workers_without_a_reply_to_the_seal(workers):
    history = build_history_with_expected_workers(2, workers=workers)
    history["seal"] = replace(history["seal"], status=NO_REPLY, response="TimeoutError()")
    history["delete"] = build_history()["delete"]
    assert find_violated(history) == (set() if workers == "2 of 2" else {"contract"})


def test_every_record_of_an_export_must_state_the_workers():
    history = build_history_with_expected_workers(2, workers="2 of 2")
    marked_line, _ = history["export"].response.splitlines()
    history["export"] = replace(history["export"], response=f"{marked_line}\n{B}")
    assert find_violated(history) == {"contract"}


def test_export_may_name_a_lost_majority_only_until_its_disks_return(tmp_path):
    history = {name: build_history()[name] for name in ("create", "submit", "seal", "export")}
    history["seal"] = replace(history["seal"], **build_sealed_reply([A, B], is_labelled=False))
    export = replace(history["export"], response=f"{A}\n{B}")
    text = encode_marked_export(export.response.splitlines())
    text = text.replace("was not sealed", "may lack records from the lost disks of a, b")
    history["export"] = replace(export, response=text)
    loss_periods = [(export.started_at, export.ended_at)]
    assert find_violated(history, loss_periods) == {"contract"}

    history["later"] = replace(export, started_at=export.ended_at + 1, ended_at=export.ended_at + 2)
    assert find_violated(history, loss_periods) == set()
    assert find_violated(history) == {"contract"}

    path = tmp_path / "history.jsonl"
    path.write_bytes(b"\n".join(map(msgspec.json.encode, history.values())))
    assert check_history_file(path)[0]
    assert not check_history_file(path, [(0, export.ended_at)])[0]
    path.with_suffix(LOSS_PERIODS_SUFFIX).write_text(json.dumps(loss_periods))
    assert not check_history_file(path)[0]


@pytest.mark.parametrize(("surplus_count", "expected"), [(0, set()), (1, {"contract"})])
def test_export_must_state_its_own_record_count(surplus_count, expected):
    history = build_history()
    marks = {"metadata": {"forkline_export": f"v1-{len(SEALED) + surplus_count}-{'0' * 16}"}}
    response = "\n".join(json.dumps(json.loads(line) | marks) for line in SEALED)
    history["export"] = replace(history["export"], response=response)
    assert find_violated(history) == expected


def test_export_of_a_run_without_expected_workers_must_state_none():
    history = build_history()
    marks = {"metadata": {"forkline_workers": "4 of 4"}}
    response = "\n".join(json.dumps(json.loads(line) | marks) for line in SEALED)
    history["export"] = replace(history["export"], response=response)
    assert find_violated(history) == {"contract"}


def test_concurrent_reads_may_differ():
    history = build_history()
    history["second_read"] = replace(
        history["second_read"],
        started_at=history["first_read"].started_at,
        **build_provisional_reply([A, B]),
    )

    assert find_violated(history) == set()


def test_seal_must_hold_what_a_concurrent_read_returned():
    history = build_history()
    history["first_read"] = replace(history["first_read"], ended_at=math.inf)
    for name in ("open_export", "second_read", "explain", "export"):
        del history[name]
    for name, is_labelled in (("seal", False), ("sealed_read", True)):
        history[name] = replace(
            history[name], **build_sealed_reply([A, B, D], is_labelled=is_labelled)
        )

    assert find_violated(history) == {"monotonic_reads"}


def test_unlisted_results_with_one_digest_must_agree():
    history = build_history()
    del history["open_export"]
    for name, estimate in (("first_read", 0.7), ("second_read", 0.8)):
        reply = build_provisional_reply([A, B, C], is_labelled=False, estimate=estimate)
        history[name] = replace(history[name], kind="read", **reply)

    assert find_violated(history) == {"determinism"}


def test_history_without_a_sealed_set_does_not_pass():
    history = build_history()

    assert find_violated({name: history[name] for name in ("create", "submit")}) == {"durability"}


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"distinct_evidence": {"count": 1000}}, "distinct_evidence.count is 1000"),
        ({"interval": {"lower": 0.7, "upper": 0.701}}, "does not contain floor_interval"),
        ({"missing_scores": {"count": 0}}, "missing_scores.count is 0"),
    ],
)
def test_wrong_scored_result_is_found_without_the_package(changes, expected_message):
    score_rng = random.Random(1)
    lines = [generate_record(score_rng, [], has_scores=True) for _ in range(40)]
    records = [SentRecord(forkline.Record.from_dict(f), f) for f in map(json.loads, lines)]

    def find_errors(**changes):
        result = json.loads(encode_result(lines, "sealed", **changes))
        return [*find_field_errors(result, records), *find_evidence_errors(result, records, {})]

    assert find_errors() == []
    [message] = find_errors(**changes)
    assert expected_message in message
