"""Faults and checks whose fixes are unfinished. `SIMULATOR_PENDING=all`, or names, enables them."""

import os

PENDING_NAMES = {"list", "missing", "damage", "start", "removal"}


def is_enabled(name: str) -> bool:
    names = os.environ.get("SIMULATOR_PENDING", "").split(",")
    return name not in PENDING_NAMES or name in names or "all" in names
