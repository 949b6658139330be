"""All copies of a change carry one request ID, until the cluster says that none took effect."""

import pytest

import forkline
from forkline import Client
from forkline.backup_schema import RunRestoration
from forkline.schema import REQUEST_ID_HEADER
from tests.client.scripted_node import reply_with, reply_with_problem
from tests.client.test_retries import NO_HEDGING

ARGUMENTS_BY_METHOD = {
    **dict.fromkeys(("pin_run", "unpin_run", "delete_run", "seal"), ("r1",)),
    **dict.fromkeys(("drain_node", "undrain_node", "remove_node"), ("n1",)),
    "edit_labels": ("r1", {"owner": "a"}),
    "restore_run": ("r1", RunRestoration(created_at=1)),
    "accept_losses": (["r1"],),
}


@pytest.mark.parametrize("method", ARGUMENTS_BY_METHOD)
def test_id_is_replaced_only_after_it_was_superseded(start_node, method):
    node = start_node(
        reply_with(b""),
        reply_with_problem(412, "request_superseded"),
        reply_with_problem(412, "request_expired"),
    )
    client = Client(node.url, **NO_HEDGING)
    with client, pytest.raises(forkline.UnavailableError, match="request_expired"):
        getattr(client, method)(*ARGUMENTS_BY_METHOD[method])
    first_id, second_id, third_id = (r.headers[REQUEST_ID_HEADER] for r in node.requests)
    assert first_id == second_id != third_id


@pytest.mark.parametrize("request_id", ["1\r\nAuthorization: other", "é", 5])
def test_request_id_that_is_no_header_value_is_refused(start_node, request_id):
    node = start_node()
    with (
        Client(node.url) as client,
        pytest.raises(forkline.InvalidRequestError, match="request_id"),
    ):
        client.edit_labels("r1", {}, request_id=request_id)
    assert not node.requests
