"""A fault of one node fails what a majority could serve."""

from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger
from tests.service.test_archive_download import download_with_fault


@xfail_with_trigger("the other replicas have built their own files, which have other bytes")
def test_download_of_an_archive_outlasts_its_source(monkeypatch, has_trigger):
    with expect_no_error():
        download_with_fault(monkeypatch, "stall", 2 * has_trigger)
