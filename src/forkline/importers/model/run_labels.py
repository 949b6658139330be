"""The labels by which a run tells later submissions what its imported scores are."""

from collections.abc import Mapping
from dataclasses import replace

from forkline.importers.model.import_options import ImportOptions
from forkline.schema import MAX_LABEL_LENGTH, RunInfo, SubmissionOptions

MODEL_LABEL = "imported_model"
TEST_ID_LABEL = "imported_test_id"  # if "name", the default of `--test-id` for logs beside the run


def apply_run_labels(options: ImportOptions, labels: Mapping[str, str]) -> ImportOptions:
    """Return `options`, with the test IDs of the run that has `labels` unless they choose some."""
    if options.test_id or labels.get(TEST_ID_LABEL) != "name":
        return options
    return replace(options, test_id="name", is_run_test_id=True)


def build_import_labels(model: str, has_named_tests: bool) -> dict[str, str]:
    """Return the labels of a run whose first import is of `model`."""
    labels = {MODEL_LABEL: model[:MAX_LABEL_LENGTH]}
    return labels | {TEST_ID_LABEL: "name"} if has_named_tests else labels


def build_submission_options(run: RunInfo) -> SubmissionOptions:
    """Return the part of `run` that a submit token may read. It depends on no label."""
    return SubmissionOptions(
        metric=run.metric,
        cluster_by=run.cluster_by,
        stratify_by=run.stratify_by,
        weight_by=run.weight_by,
        has_planned_repeats=run.repeats == "planned",
        auto_seal=run.auto_seal,
    )
