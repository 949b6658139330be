"""The labels by which a run tells later submissions what its imported scores are."""

from collections.abc import Mapping
from dataclasses import replace

from forkline.importers.model.import_options import ImportOptions

MODEL_LABEL = "imported_model"
TEST_ID_LABEL = "imported_test_id"  # if "name", the default of `--test-id` for logs beside the run


def apply_run_labels(options: ImportOptions, labels: Mapping[str, str]) -> ImportOptions:
    """Return `options`, with the test IDs of the run that has `labels` unless they choose some."""
    if options.test_id or labels.get(TEST_ID_LABEL) != "name":
        return options
    return replace(options, test_id="name", is_run_test_id=True)
