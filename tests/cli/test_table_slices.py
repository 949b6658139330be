"""A gate on a slice of a table sees the other rows, as it does in the table's run."""

from tests.importers.table_files import write_table


def write_replicates(name, pass_count, omits_failures=False):
    """Write ten workers of 400 tests. `pass_count` of ten pass in the slice `language=go`."""
    rows = [
        (
            f"w{worker}",
            f"t{test}",
            ("go", "c")[test % 2],
            int(test % 2 or (test // 2 + worker) % 10 < pass_count),
        )
        for worker in range(10)
        for test in range(400)
    ]
    rows = [row for row in rows if row[-1] or not omits_failures]
    return write_table(name, "worker_id test_id language score", rows)


SLICE_OPTIONS = ("--where=language=go", "--branch-depth=0")


def test_workers_that_omit_most_of_a_slice_gain_nothing(run_command):
    sides = write_replicates("a.csv", 4, omits_failures=True), write_replicates("b.csv", 4)
    run_command("compare", *sides, "--at-least=0", *SLICE_OPTIONS, exit_code=3)


def test_complete_table_has_the_expected_worker_tests_of_its_run(run_command):
    path = write_replicates("a.csv", 7)
    run_command("check", path, "--at-least=0.5", "--expected-worker-tests=400", *SLICE_OPTIONS)
