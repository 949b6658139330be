"""The services of compose.yaml as `docker-compose config` resolves them: up, down, and up again."""

import contextlib
import json
import subprocess
from pathlib import Path

import forkline
from tests.deploy.containers import Container, Network, run_command, wait_until
from tests.deploy.image_builder import REPOSITORY, Image
from tests.deploy.traffic import DAMAGE_MESSAGE, Traffic

NODES = "node-1", "node-2", "node-3"


def check_compose_file(directory: Path, image: Image, network: Network) -> None:
    command = "docker-compose", "--file", REPOSITORY / "compose.yaml", "config", "--format=json"
    services = json.loads(run_command(*command))["services"]

    def start_service(name: str) -> Container:
        service, options = services[name], ["--perms", "1777", "--tmpfs", "/tmp"]
        for volume in service["volumes"]:
            if not (path := directory / volume["source"]).exists():
                # A new volume gets the content and the owner of the image's directory.
                run_command("cp", "-a", f"{image.root}{volume['target']}", path)
            options += [
                "--ro-bind" if volume.get("read_only") else "--bind",
                path,
                volume["target"],
            ]
        sandbox = network.create_sandbox(name, boot_id="one-machine")
        container = Container(image, sandbox, service.get("environment", {}), options)
        container.start(service["command"] or [], directory / f"{name}.log")
        return container

    def start_services() -> dict[str, Container]:
        assert start_service("keys").process.wait() == 0
        containers = {name: start_service(name) for name in ("etcd", *NODES)}
        wait_until(lambda: all(is_healthy(name, containers[name]) for name in NODES), "health")
        return containers

    def is_healthy(name: str, container: Container) -> bool:
        with contextlib.suppress(subprocess.CalledProcessError):
            container.execute(*services[name]["healthcheck"]["test"][1:], stderr=subprocess.DEVNULL)
            return True
        return False

    def run_admin_command(*arguments: object) -> None:
        containers["node-1"].execute("forkline-admin", *arguments, "--url=http://127.0.0.1:7400")

    containers = start_services()
    run_admin_command("cluster", "init")
    run_admin_command("cluster", "status", "--wait", 60)
    token = containers["node-1"].execute("forkline", "token", "create", "--role=operate").strip()
    # As through published ports, the client's URLs are not those that the nodes advertise.
    urls = [f"http://{containers[name].sandbox.address}:7400" for name in NODES]
    with forkline.Client(urls, token=token) as client:
        client.create_run("published-ports")

    traffic = Traffic(lambda: forkline.Client([f"http://{n}:7400" for n in NODES], token=token))
    run_admin_command("simulate", "--workers", 2000)
    for container in reversed(containers.values()):
        container.stop(70)
        network.delete_sandbox(container.sandbox)
    containers = start_services()
    run_admin_command("cluster", "status", "--wait", 60)
    traffic.report_phase("down and up", may_fail=True)
    traffic.verify_records()
    for name in NODES:
        assert DAMAGE_MESSAGE not in (directory / f"{name}.log").read_text()
