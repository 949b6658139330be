"""Builds the image and runs the Compose file and the Helm chart, without a container engine.

It needs root, and the programs that docs/kubernetes.md lists. Everything but the build runs in
private network, mount and PID namespaces, which end with this process.
"""

import argparse
import os
import shutil
import sys
from pathlib import Path

from tests.deploy.chart_scenario import ChartScenario
from tests.deploy.compose_scenario import check_compose_file
from tests.deploy.containers import Network
from tests.deploy.image_builder import load_image
from tests.deploy.image_scenario import check_image

SCENARIOS = {
    "image": check_image,
    "compose": check_compose_file,
    "chart": lambda *arguments: ChartScenario(*arguments).run_phases(),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("directory", type=Path, help="keeps the logs, and the image for later runs")
    arguments = parser.parse_args()
    image = load_image(arguments.directory.resolve() / "image")
    if os.getpid() != 1:
        options = "--net", "--mount", "--pid", "--mount-proc", "--kill-child"
        os.execvp("unshare", ["unshare", *options, sys.executable, "-u", *sys.orig_argv[1:]])
    directory = arguments.directory.resolve() / f"{arguments.scenario}-run"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    SCENARIOS[arguments.scenario](directory, image, Network(directory))
    print("passed")


if __name__ == "__main__":
    main()
