"""Labels a run with the model and the test IDs of its first import."""

import contextlib

from forkline.client import Client
from forkline.errors import RequestExpiredError, RequestSupersededError
from forkline.importers.model.run_labels import MODEL_LABEL


def set_import_labels(client: Client, run_id: str, labels: dict[str, str]) -> dict[str, str]:
    """Set `labels` unless the run names a model already, and return the run's labels.

    The request ID is issued before the run is read, so any edit after that read supersedes this
    one. Of several concurrent callers, exactly one therefore sets its labels.
    """
    while True:
        request_id = client.issue_request_id(run_id)
        run = client.get_run(run_id)
        if MODEL_LABEL in run.labels or run.state != "open":
            return run.labels
        with contextlib.suppress(RequestSupersededError, RequestExpiredError):
            return client.edit_labels(run_id, labels, request_id=request_id).labels
