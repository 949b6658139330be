"""The alert rules of deploy/prometheus."""

import re
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
RULES_DIRECTORY = REPOSITORY / "deploy/prometheus"


def find_alert_metric_names() -> set[str]:
    return set(re.findall(r"\b(?:forkline|etcd)_\w+", (RULES_DIRECTORY / "alerts.yml").read_text()))


def test_rules_pass_their_unit_tests():
    subprocess.run(["promtool", "test", "rules", RULES_DIRECTORY / "alerts_test.yml"], check=True)


def test_every_rule_has_a_unit_test():
    names = re.findall(r"alert: (\w+)", (RULES_DIRECTORY / "alerts.yml").read_text())
    tested = re.findall(r'alertname="(\w+)"', (RULES_DIRECTORY / "alerts_test.yml").read_text())
    assert set(names) == set(tested)


def test_rules_name_only_documented_metrics_of_a_node():
    """tests/server/test_documentation.py compares the documented metrics with the exposed ones."""
    pages = "monitoring.md", "object-storage.md"
    text = "".join((REPOSITORY / "docs" / page).read_text() for page in pages)
    names = {name.removesuffix("_bucket") for name in find_alert_metric_names()}
    assert {name for name in names if name.startswith("forkline_")} <= set(re.findall(r"\w+", text))
