"""Ends the threads of live reports with the test that has started them."""

from collections.abc import Iterator

import pytest

from forkline.live.record_sender import RecordSender

STOP_TIMEOUT_SECONDS = 120


@pytest.fixture(autouse=True)
def stop_record_senders() -> Iterator[None]:
    """A sender retries for ever, and so would write to a later cluster that gets the same port."""
    senders: set[RecordSender] = set()
    add_producer = RecordSender.add_producer

    def register_and_add(sender: RecordSender, *arguments, **options) -> None:
        senders.add(sender)
        add_producer(sender, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(RecordSender, "add_producer", register_and_add)
        yield
    for sender in senders:
        stop_sender(sender)


def stop_sender(sender: RecordSender) -> None:
    """Have the sender's thread drop its queues at its next attempt, and wait until it has ended."""

    def clear_queues() -> None:
        for queue in sender._producers, sender._groups, sender._refused_groups:
            queue.clear()

    sender._produce_groups = clear_queues
    with sender._condition:
        assert sender._condition.wait_for(lambda: not sender._is_running, STOP_TIMEOUT_SECONDS)
