"""Executes the Containerfile's instructions in a directory, without a container engine."""

import json
import os
import shlex
import shutil
import ssl
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
BASE_IMAGE = "docker.io/library/debian:12-slim"


@dataclass
class Image:
    root: Path
    environment: dict[str, str] = field(default_factory=lambda: {"PATH": os.defpath + ":/usr/sbin"})
    user: str = "0:0"
    entrypoint: list[str] = field(default_factory=list)
    command: list[str] = field(default_factory=list)


def load_image(directory: Path) -> Image:
    """Return the image in `directory`, after building it if it is absent."""
    image, build_root = Image(directory / "root"), directory / "build"
    is_built = image.root.exists()
    text = (REPOSITORY / "Containerfile").read_text().replace("\\\n", "")
    for line in text.splitlines():
        match line.split(maxsplit=1):
            case [] | ["#" | "EXPOSE", _]:
                pass
            case ["ENV", assignments]:
                image.environment |= dict(item.split("=") for item in shlex.split(assignments))
            case ["USER", user]:
                image.user = user
            case ["ENTRYPOINT", arguments]:
                image.entrypoint = json.loads(arguments)
            case ["CMD", arguments]:
                image.command = json.loads(arguments)
            case _ if is_built:
                pass
            case ["FROM", name] if name == BASE_IMAGE:
                shutil.rmtree(build_root, ignore_errors=True)
                command = ["unshare", "--mount", "debootstrap", "--variant=minbase", "bookworm"]
                subprocess.run([*command, build_root], check=True, stdout=subprocess.DEVNULL)
            case ["COPY", paths]:
                *sources, target = paths.split()
                _copy_paths(sources, build_root / target.lstrip("/"))
            case ["RUN", script]:
                _run_step(build_root, script, image.environment)
            case _:
                raise ValueError(f"unsupported instruction {line!r}")
    if not is_built:
        # An image's layers are tar files, which keep neither inodes nor fractions of a second.
        image.root.mkdir()
        script = 'tar -c --format=gnu --numeric-owner -C "$0" . | tar -x --numeric-owner -C "$1"'
        subprocess.run(["bash", "-o", "pipefail", "-c", script, build_root, image.root], check=True)
        shutil.rmtree(build_root)
    return image


def _copy_paths(sources: list[str], target: Path) -> None:
    target.mkdir(parents=True, exist_ok=True)
    for source in map(REPOSITORY.joinpath, sources):
        if source.is_dir():
            ignore = shutil.ignore_patterns("__pycache__")  # as in .dockerignore
            shutil.copytree(source, target, ignore=ignore, dirs_exist_ok=True)
        else:
            shutil.copy(source, target)


def _run_step(root: Path, script: str, environment: dict[str, str]) -> None:
    """Run `script` on this machine's network, with its resolver and its trusted CAs."""
    command = ["bwrap", "--bind", str(root), "/", "--unshare-pid", "--cap-add", "ALL"]
    command += ["--proc", "/proc", "--dev", "/dev", "--perms", "1777", "--tmpfs", "/tmp"]
    command += ["--ro-bind", str(ssl.get_default_verify_paths().cafile), "/tmp/ca.crt"]
    for path in "/etc/resolv.conf", "/etc/hosts":
        command += ["--ro-bind", path, path]
    environment = environment | {"PIP_CERT": "/tmp/ca.crt"}
    subprocess.run([*command, "sh", "-c", script], check=True, env=environment)
