"""One request causes a bounded number of further requests, and replies of a bounded size."""

from types import SimpleNamespace

from forkline.pooling.pool import encode_records
from forkline.reduce.archive_builder import iterate_pages
from forkline.settings import MIB
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


@xfail_with_trigger("an export page ends by its stored size, and a metric's name is stored once")
def test_export_page_has_a_bounded_rendered_size(has_trigger):
    metrics = {str(index).ljust(400 if has_trigger else 2, "m"): 1 for index in range(16)}
    scores = {f"test-{index}": metrics for index in range(100)}
    records = [{"worker_id": str(index), "scores": scores} for index in range(40)]
    buffer = memoryview(b"".join(encode_records(records)))
    files = SimpleNamespace(archive_path=None, iterate_buffers=lambda: [buffer])
    size = max(len(page.ndjson) for page in iterate_pages([files], b""))
    assert_correct(size <= 8 * MIB, size)
