"""The simulator's checks accept what is correct, and still detect the nearest violation."""

import asyncio
import contextlib

import pytest

from forkline.records.formats.summary_format import SUMMARY_SUFFIX
from tests.simulator.checker import PromiseViolationError
from tests.simulator.readiness_checks import ClusterImage, SingleCopy, _is_only_staged
from tests.simulator.script import RECORD, Script, run_script


def expect_violation(message):
    if message is None:
        return contextlib.nullcontext()
    return pytest.raises(PromiseViolationError, match=message)


@pytest.mark.parametrize(
    ("suffix", "second_content", "message"),
    [
        (SUMMARY_SUFFIX, b"first", None),
        (SUMMARY_SUFFIX, b"", "written twice, with different bytes"),
        (".other", b"first", "written twice"),
    ],
)
def test_only_a_summary_with_equal_bytes_may_be_written_twice(suffix, second_content, message):
    async def steps(script: Script) -> None:
        for content in (b"first", second_content):
            await script.cluster.bucket.write_object(f"key{suffix}", content)

    with expect_violation(message):
        run_script(steps)


def test_record_counts_as_a_single_copy_only_once_its_part_is_committed():
    async def steps(script: Script) -> None:
        machine, part_ids = script.cluster.machines[0], []
        copy = SingleCopy(script.client.run_id, RECORD, machine, frozenset(), frozenset())
        assert await script.client.stage_part(machine, [RECORD], part_ids) == "ok"
        await asyncio.sleep(1)
        assert any(RECORD in file.cached for file in machine.file_system.files.values())
        assert _is_only_staged(copy)
        assert await script.client.commit_parts(machine, [RECORD], part_ids) == "ok"
        await asyncio.sleep(1)
        assert not _is_only_staged(copy)
        [run] = ClusterImage(script.cluster)._list_live_runs()
        stream_ids = frozenset([run.primary_stream.stream_id])
        assert _is_only_staged(copy._replace(other_stream_ids=stream_ids))

    run_script(steps)


@pytest.mark.parametrize("has_remaining_stream", [True, False])
def test_late_record_of_two_histories_is_not_excused_without_lost_disks(has_remaining_stream):
    async def steps(script: Script) -> None:
        checker, machine = script.checker, script.cluster.machines[0]
        assert await script.client.seal(machine, True) == "ok"
        assert await script.client.submit(machine, [RECORD]) == "run_sealed"
        await asyncio.sleep(1)
        [(stream_id, opened_at)] = streams = checker.late_record_streams[RECORD]
        abandoned = frozenset({(stream_id, opened_at + 1)})
        checker.late_record_streams[RECORD] = (
            abandoned | streams if has_remaining_stream else abandoned
        )
        checker.abandon_lost_facts([])
        with expect_violation("the export lacks durable late records"):
            checker.check_late_export(checker.known, [])

    with expect_violation(None if has_remaining_stream else "lost without a notification"):
        run_script(steps)
