"""Quick checks of the deployment files. `python -m tests.deploy` runs them."""

import re
import subprocess
import tomllib
from pathlib import Path

import typer

from forkline.cli.commands.node_command import run_node_command

REPOSITORY = Path(__file__).parents[2]
CHART = REPOSITORY / "deploy/helm/forkline"
CLIENT_VARIABLES = {"FORKLINE_URL", "FORKLINE_CA_FILE", "FORKLINE_CLUSTER_ID", "FORKLINE_TOKEN"}


def test_variables_are_node_settings():
    """A node ignores a misspelled or renamed variable."""
    (application := typer.Typer()).command()(run_node_command)
    known = {option.envvar for option in typer.main.get_command(application).params}
    paths = [REPOSITORY / name for name in ("Containerfile", "compose.yaml", "docs/kubernetes.md")]
    text = "".join(path.read_text() for path in [*paths, *CHART.rglob("*.*")])
    names = set(re.findall(r"FORKLINE_\w+", text)) - CLIENT_VARIABLES
    assert "FORKLINE_METADATA_URLS" in names
    assert names <= known


def test_chart_has_the_version_of_the_package():
    version = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]["version"]
    assert (
        re.findall(r"^(?:version|appVersion): (.*)", (CHART / "Chart.yaml").read_text(), re.M)
        == [version] * 2
    )


def test_key_script_renews_only_a_deleted_certificate(tmp_path):
    def create_keys() -> dict[str, bytes]:
        command = [REPOSITORY / "deploy/image/forkline-create-keys", tmp_path, "*.a.test", "b"]
        subprocess.run(command, check=True)
        command = ["openssl", "verify", "-x509_strict", "-verify_hostname", "node.a.test"]
        subprocess.run([*command, "-CAfile", "ca.crt", "tls.crt"], cwd=tmp_path, check=True)
        return {path.name: path.read_bytes() for path in tmp_path.iterdir()}

    files = create_keys()
    assert create_keys() == files
    (tmp_path / "tls.crt").unlink()
    renewed = create_keys()
    assert {name for name in files if files[name] != renewed[name]} == {"tls.crt", "tls.key"}
