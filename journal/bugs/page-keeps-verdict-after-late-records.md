# An open comparison page kept its winner after further late records

**Found by** an independent tester (a model), on real processes.

**How it showed.** A run with expected workers and one late record won a comparison. After 20 more late records, the API's verdict was inconclusive.
The open page went on refreshing, and showed "A is higher" until it was reloaded.

**Cause.** The page repeats a comparison only when a run's version changes. That version said whether there are late records, but not how many, and omitted `lost_disks`.

**Fix.** The version has both.

**Cost.** For a run with late records, the comparison page counts them at each refresh.

**Test.** `test_open_comparison_follows_further_late_records` in `tests/server/test_page.py`.
