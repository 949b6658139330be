"""Options, environment defaults and validation of `forkline node`."""

import os
from pathlib import Path
from typing import Any

import msgspec
import pytest
import typer
from typer.testing import CliRunner

from forkline.cli.commands.node_command import DEFAULTS, load_secret, read_secret, run_node_command
from forkline.errors import ConfigurationError
from forkline.node import supervisor
from forkline.node.configuration import parse_cpu_list, validate_settings
from forkline.settings import NodeSettings, TlsSettings

VALID_SETTINGS = NodeSettings(name="a", data_directory="a", metadata_urls=("http://127.0.0.1:1",))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"host": "0.0.0.0"}, "a secret is required"),
        ({"host": "::"}, "a secret is required"),
        ({"host": ""}, "cannot resolve host"),
        ({"host": "0.0.0.0", "secret": "short"}, "at least 16 characters"),
        ({"advertised_host": "0.0.0.0"}, "advertised_host"),
        ({"name": "a/b"}, "name must match"),
        ({"metadata_urls": ()}, "metadata_urls"),
        ({"metadata_urls": ("etcd-1:2379",)}, "metadata_urls"),
        ({"metadata_urls": ("http://etcd-1:port",)}, "metadata_urls"),
        ({"port": 7402, "peer_port": 7400}, "peer ports 7400 to 7402"),
        ({"retention_seconds": float("nan")}, "retention_seconds"),
        ({"tls": TlsSettings(ca_file=__file__)}, "tls_certificate_file is required"),
        ({"tls": TlsSettings(certificate_file=__file__)}, "cannot load tls_certificate_file"),
        ({"metadata_tls": TlsSettings(ca_file=__file__)}, "cannot load metadata_tls_ca_file"),
    ],
)
def test_invalid_setting_is_named(changes: dict[str, Any], message: str) -> None:
    validate_settings(VALID_SETTINGS)
    with pytest.raises(ConfigurationError, match=message):
        validate_settings(msgspec.structs.replace(VALID_SETTINGS, **changes))


def test_environment_sets_every_setting(monkeypatch: pytest.MonkeyPatch) -> None:
    app = typer.Typer(add_completion=False)
    app.command()(run_node_command)
    values = {
        "file": __file__,
        "FORKLINE_DATA_DIR": "data",
        "FORKLINE_LOG_LEVEL": "DEBUG",
        "FORKLINE_RECOVER_METADATA": "1",
        "FORKLINE_ALLOW_MISSING_NODES": "1",
        "FORKLINE_ALLOW_UNCLEAN_UPGRADE": "1",
        "FORKLINE_AUTO_INIT": "0",
        "FORKLINE_RETENTION_BY_PREFIX": "a=3 b==never",
    }
    environment = {"FORKLINE_SECRET": "secret"}
    for parameter in typer.main.get_command(app).params:
        if parameter.envvar not in ("FORKLINE_CPUS", "FORKLINE_SECRET_FILE"):
            key = "file" if parameter.envvar.endswith("_FILE") else parameter.envvar
            environment[parameter.envvar] = values.get(key, "3")
    started: list[NodeSettings] = []
    monkeypatch.setattr(supervisor, "run_node", started.append)
    assert CliRunner().invoke(app, env=environment).exit_code == 0

    (settings,) = started
    fields = NodeSettings.__struct_fields__
    assert [name for name in fields if getattr(settings, name) == getattr(DEFAULTS, name)] == []
    assert (settings.memory_budget_bytes, settings.log_level) == (3 * 2**30, "debug")


def test_secret_file_may_have_a_byte_order_mark_and_a_line_end(tmp_path: Path) -> None:
    path = tmp_path / "secret"
    path.write_bytes(b"\xef\xbb\xbfsecret\r\n")
    assert read_secret(path) == "secret"
    path.write_bytes(b"\n")
    with pytest.raises(ConfigurationError, match="is empty"):
        read_secret(path)


def test_secret_variable_may_have_a_line_end(monkeypatch: pytest.MonkeyPatch) -> None:
    """A variable that was filled from a secret file must give the same secret as that file."""
    monkeypatch.setenv("FORKLINE_SECRET", "secret\r\n")
    assert load_secret(None) == "secret"


def test_cpu_list_accepts_only_available_cpus() -> None:
    cpu = min(os.sched_getaffinity(0))
    assert parse_cpu_list(f"{cpu}, {cpu}-{cpu}") == {cpu}
    for text in ("", "3-1", "all", "99999"):
        with pytest.raises(ConfigurationError, match="cpus must be"):
            parse_cpu_list(text)
