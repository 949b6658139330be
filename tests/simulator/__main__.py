"""Long simulations: `python -m tests.simulator --seeds 100000 --jobs 16`."""

import argparse
import asyncio
import contextlib
import functools
import gc
import logging
import multiprocessing
import sys
import time
import traceback
from collections import Counter

from tests.simulator.planted_bugs import PLANTED_BUGS
from tests.simulator.simulation import run_seed

PROGRESS_INTERVAL_SEEDS = 2000


def simulate(options: argparse.Namespace, seed: int) -> tuple[int, str | None, Counter[str]]:
    """Return the seed, its failure if any, and its event counts."""
    try:
        with PLANTED_BUGS[options.plant]() if options.plant else contextlib.nullcontext():
            cluster = run_seed(
                seed,
                options.fault,
                options.nodes,
                has_object_store=options.object_store,
                is_verbose=options.verbose,
            )
    except (Exception, asyncio.CancelledError) as error:
        if options.seeds == 1:
            traceback.print_exc()
        return seed, repr(error), Counter()
    if options.digests:
        print(f"seed {seed}: trace digest {cluster.trace_digest:08x}", flush=True)
    return seed, None, cluster.event_counts + Counter(simulated_seconds=cluster.scheduler.now)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Run the deterministic simulator.")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1, help="number of consecutive seeds")
    parser.add_argument("--jobs", type=int, default=1, help="number of processes")
    parser.add_argument("--plant", choices=sorted(PLANTED_BUGS), help="run with a planted bug")
    parser.add_argument("--fault", help="enable this fault in place of the composite ones")
    parser.add_argument("--nodes", type=int, help="start with this number of nodes")
    parser.add_argument("--object-store", action="store_true", help="give every seed a bucket")
    parser.add_argument("--verbose", action="store_true", help="print every event and message")
    parser.add_argument("--digests", action="store_true", help="print each trace's digest")
    parser.add_argument("--counts", action="store_true", help="print how often each event occurred")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    logging.basicConfig(level=logging.INFO, stream=sys.stdout, format="          %(message)s")
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    started_at = time.monotonic()
    failure_count = 0
    event_counts: Counter[str] = Counter()
    gc.freeze()
    # Fresh processes keep the garbage of earlier seeds from slowing later ones.
    with multiprocessing.get_context("fork").Pool(options.jobs, maxtasksperchild=10) as pool:
        for seed, failure, counts in pool.imap(functools.partial(simulate, options), seeds, 8):
            event_counts.update(counts)
            if failure:
                failure_count += 1
                print(f"seed {seed} failed: {failure}", flush=True)
            if (done_count := seed - seeds.start + 1) % PROGRESS_INTERVAL_SEEDS == 0:
                print(f"{failure_count} of {done_count} seeds failed so far", flush=True)
        pool.close()
        pool.join()
    for event, count in sorted(event_counts.items()) if options.counts else ():
        print(f"{count:12.0f} {event}")
    print(f"{failure_count} of {len(seeds)} seeds failed in {time.monotonic() - started_at:.0f} s")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
