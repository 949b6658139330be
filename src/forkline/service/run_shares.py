"""A limit that the commits of all runs share, and of which no run can take all."""

import contextlib
import math
from collections import Counter
from collections.abc import Callable, Iterator

from forkline.errors import OverloadedError


class RunShares:
    """A commit continues only while the other commits of its run hold at most what is free."""

    def __init__(self, limit: int, unit: str) -> None:
        self._limit, self._unit = limit, unit
        self._amounts = Counter[str]()  # by run ID

    @contextlib.contextmanager
    def open_share(self, run_id: str) -> Iterator[Callable[[int], None]]:
        """Yield a function that raises one commit's amount to its argument until the exit.

        That function raises `OverloadedError` past the run's share.
        """
        held = 0

        def reserve_amount(amount: int) -> None:
            nonlocal held
            # One commit counts for at most half, so that it can succeed, and others beside it.
            if (amount := min(amount, math.ceil(self._limit / 2))) <= held:
                return
            others, total = self._amounts[run_id] - held, self._amounts.total()
            if others > self._limit - (total - held + amount):
                raise OverloadedError(
                    f"{total} {self._unit} are in progress, {others + held} of them in run "
                    f"{run_id!r}"
                )
            self._amounts[run_id] += amount - held
            held = amount

        try:
            yield reserve_amount
        finally:
            self._amounts -= Counter({run_id: held})
