"""A real API server, controller manager and scheduler, with a substitute for the kubelets."""

import base64
import contextlib
import datetime
import json
import re
import secrets
import shutil
import subprocess
import threading
import time
import traceback
import uuid
from pathlib import Path

import httpx

from tests.deploy.containers import GATEWAY, Container, Network, run_command, wait_until
from tests.deploy.image_builder import Image

NAMESPACE = "evals"
SERVER_URL = "https://127.0.0.1:21000"
PODS_PATH = f"/api/v1/namespaces/{NAMESPACE}/pods"
ZONE_LABEL = "topology.kubernetes.io/zone"
HOST_ZONES = {f"host-{zone}{index}": f"zone-{zone}" for zone in "abc" for index in (1, 2)}
VOLUME_COUNT = 12


class Kubernetes:
    def __init__(self, directory: Path, image: Image, network: Network, dns_delay_seconds: float):
        self.directory, self.image, self.network = directory, image, network
        self.dns_delay_seconds = dns_delay_seconds
        self.boot_ids = {host: str(uuid.uuid4()) for host in HOST_ZONES}
        self.workers: dict[str, PodWorker] = {}  # the latest of each pod name
        self.volume_devices: dict[Path, int] = {}
        self._token = secrets.token_hex(16)
        headers = {"Authorization": f"Bearer {self._token}"}
        self.api = httpx.Client(base_url=SERVER_URL, headers=headers, verify=False, timeout=30)
        self._kubeconfig = directory / "kubeconfig"
        self._start_control_plane()
        self._create_hosts_and_volumes()
        threading.Thread(target=self._watch_pods, daemon=True).start()

    def run_tool(self, tool: str, *arguments: object, **options) -> str:
        """Run kubectl or helm against this API server."""
        command = [tool, "--kubeconfig", self._kubeconfig, "--namespace", NAMESPACE, *arguments]
        environment = {"HOME": str(self.directory), "PATH": str(Path(shutil.which(tool)).parent)}
        return run_command(*command, env=environment, **options)

    def read_object(self, kind: str, name: str) -> dict:
        return self.api.get(f"/api/v1/namespaces/{NAMESPACE}/{kind}/{name}").json()

    def start_server(self, name: str, *arguments: object) -> None:
        with (self.directory / f"{Path(name).name}.log").open("w") as log:
            subprocess.Popen([name, *map(str, arguments)], stdout=log, stderr=log)

    def _start_control_plane(self) -> None:
        directory, etcd_url = self.directory, "http://127.0.0.1:21001"
        run_command("openssl", "genrsa", "-out", key_path := directory / "accounts.key", "2048")
        (directory / "tokens.csv").write_text(f"{self._token},admin,1,system:masters\n")
        cluster = {"server": SERVER_URL, "insecure-skip-tls-verify": True}
        configuration = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": self._token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        self._kubeconfig.write_text(json.dumps(configuration))
        self._kubeconfig.chmod(0o600)
        self.start_server(
            "etcd",
            f"--data-dir={directory}/etcd",
            f"--listen-client-urls={etcd_url}",
            f"--advertise-client-urls={etcd_url}",
            "--listen-peer-urls=http://127.0.0.1:21002",
        )
        self.start_server(
            "kube-apiserver",
            f"--etcd-servers={etcd_url}",
            "--bind-address=127.0.0.1",
            f"--advertise-address={GATEWAY}",
            "--secure-port=21000",
            f"--cert-dir={directory}/certificates",
            f"--token-auth-file={directory}/tokens.csv",
            "--authorization-mode=RBAC",
            "--service-cluster-ip-range=10.89.0.0/24",
            "--service-account-issuer=test",
            f"--service-account-key-file={key_path}",
            f"--service-account-signing-key-file={key_path}",
            "--disable-admission-plugins=TaintNodesByCondition",
            "--feature-gates=PodTopologyLabelsAdmission=true",
        )
        wait_until(lambda: is_serving(self.api, "/readyz"), "the API server")
        options = f"--kubeconfig={self._kubeconfig}", "--leader-elect=false", "--secure-port=0"
        self.start_server("kube-scheduler", *options)
        controllers = "--controllers=*,-node-lifecycle-controller"
        self.start_server("kube-controller-manager", *options, controllers)

    def _create_hosts_and_volumes(self) -> None:
        def create_object(kind: str, name: str, labels: dict, **fields) -> None:
            document = {"metadata": {"name": name, "labels": labels}, **fields}
            self.api.post(f"/api/v1/{kind}", json=document).raise_for_status()

        create_object("namespaces", NAMESPACE, {"pod-security.kubernetes.io/enforce": "restricted"})
        status = {"allocatable": {"cpu": "16", "memory": "64Gi", "pods": "110"}}
        for host, zone in HOST_ZONES.items():
            labels = {"kubernetes.io/hostname": host, ZONE_LABEL: zone}
            create_object("nodes", host, labels, status=status)
        spec = {"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"]}
        for index in range(VOLUME_COUNT):
            create_object(
                "persistentvolumes", f"v{index}", {}, spec=spec | {"hostPath": {"path": "/unused"}}
            )

    def _watch_pods(self) -> None:
        while True:
            for pod in self.api.get(PODS_PATH).json()["items"]:
                metadata = pod["metadata"]
                worker = self.workers.get(metadata["name"])
                if worker and worker.pod["metadata"]["uid"] == metadata["uid"]:
                    worker.pod = pod
                elif "nodeName" in pod["spec"]:
                    self.workers[metadata["name"]] = PodWorker(self, pod)
            time.sleep(0.2)


class PodWorker:
    """Mounts a pod's volumes, runs and probes its container, and reports its status."""

    def __init__(self, kubernetes: Kubernetes, pod: dict) -> None:
        self.pod, self.name = pod, pod["metadata"]["name"]
        self.is_ready, self.restart_count = False, 0
        self.has_lost_power = False
        self.log_path = kubernetes.directory / f"{self.name}.log"
        self._kubernetes, self._spec = kubernetes, pod["spec"]["containers"][0]
        self.container: Container | None = None
        self._mount_points: list[Path] = []
        threading.Thread(target=self._run_pod, daemon=True).start()

    def _run_pod(self) -> None:
        kubernetes, spec = self._kubernetes, self.pod["spec"]
        try:
            dns_name = f"{self.name}.{spec.get('subdomain', 'none')}.{NAMESPACE}.svc.cluster.local"
            boot_id = kubernetes.boot_ids[spec["nodeName"]]
            sandbox = kubernetes.network.create_sandbox(
                dns_name, boot_id, kubernetes.dns_delay_seconds
            )
            self.container = Container(kubernetes.image, sandbox, self._build_environment())
            self.container.mount_options = self._mount_volumes(sandbox.directory)
            while not self._is_deleted():
                if self._run_container() == 0 and spec["restartPolicy"] == "OnFailure":
                    self._report_status("Succeeded")
                    wait_until(self._is_deleted, "the deletion", 10**6)
                elif not self._is_deleted():
                    self.restart_count += 1
                    time.sleep(1)
            kubernetes.network.delete_sandbox(sandbox)
            for path in self._mount_points:
                run_command("umount", path)
            kubernetes.api.delete(f"{PODS_PATH}/{self.name}?gracePeriodSeconds=0")
        except Exception:
            traceback.print_exc()

    def _is_deleted(self) -> bool:
        return "deletionTimestamp" in self.pod["metadata"]

    def _build_environment(self) -> dict[str, str]:
        environment, metadata = {}, self.pod["metadata"]
        for source in self._spec.get("envFrom", []):
            if "secretRef" in source:
                values = self._read_secret(source["secretRef"]["name"])
                environment |= {key: value.decode() for key, value in values.items()}
            else:
                name = source["configMapRef"]["name"]
                environment |= self._kubernetes.read_object("configmaps", name)["data"]
        fields = {
            "metadata.name": self.name,
            f"metadata.labels['{ZONE_LABEL}']": metadata["labels"].get(ZONE_LABEL, ""),
        }
        for variable in self._spec["env"]:
            if source := variable.get("valueFrom"):
                value = fields[source["fieldRef"]["fieldPath"]]
            else:
                value = re.sub(r"\$\((\w+)\)", lambda m: environment[m[1]], variable["value"])
            environment[variable["name"]] = value
        return environment

    def _read_secret(self, name: str) -> dict[str, bytes]:
        data = self._kubernetes.read_object("secrets", name)["data"]
        return {key: base64.b64decode(value) for key, value in data.items()}

    def _mount_volumes(self, directory: Path) -> list[object]:
        group = self.pod["spec"]["securityContext"]["fsGroup"]
        for volume in self.pod["spec"]["volumes"]:
            (path := directory / volume["name"]).mkdir()
            if source := volume.get("secret"):
                for key, content in self._read_secret(source["secretName"]).items():
                    (path / key).write_bytes(content)
                    (path / key).chmod(source["defaultMode"])
            elif source := volume.get("persistentVolumeClaim"):
                self._mount_claim(source["claimName"], path)
            # As with `fsGroupChangePolicy: Always`, which is harsher than the chart's policy.
            run_command("chgrp", "-R", group, path)
            run_command("chmod", "-R", "ug+rX" if "secret" in volume else "ug+rwX", path)
            run_command("find", path, "-type", "d", "-exec", "chmod", "g+s", "{}", "+")
        options = ["--perms", "755", "--tmpfs", "/etc/forkline"]  # holds the mount points
        for mount in self._spec["volumeMounts"]:
            option = "--ro-bind" if mount.get("readOnly") else "--bind"
            options += [option, directory / mount["name"], mount["mountPath"]]
        return options

    def _mount_claim(self, name: str, path: Path) -> None:
        claim = self._kubernetes.read_object("persistentvolumeclaims", name)
        file = self._kubernetes.directory / f"{claim['spec']['volumeName']}.ext4"
        if not file.exists():
            run_command("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", file, "4G")
        devices = self._kubernetes.volume_devices
        with contextlib.ExitStack() as stack:
            while True:  # until the volume has another device number than at its last mount
                run_command("mount", "-o", "loop,noinit_itable", file, path)
                if path.stat().st_dev != devices.get(file):
                    break
                run_command("umount", path)
                (placeholder := path.with_suffix(".placeholder")).write_bytes(bytes(512))
                device = run_command("losetup", "--find", "--show", placeholder).strip()
                stack.callback(run_command, "losetup", "--detach", device)
        devices[file] = path.stat().st_dev
        self._mount_points.append(path)
        self._write_event(f"{file.name} is device {path.stat().st_dev}")

    def _run_container(self) -> int:
        container, spec = self.container, self._spec
        self._write_event(f"start on {self.pod['spec']['nodeName']}, {container.sandbox.address}")
        container.start(spec["args"], self.log_path)
        self._report_status("Running")
        has_ended = threading.Event()
        threading.Thread(target=self._probe_container, args=[has_ended], daemon=True).start()
        while container.is_running() and not self._is_deleted():
            time.sleep(0.05)
        has_ended.set()
        grace_seconds = self.pod["spec"]["terminationGracePeriodSeconds"]
        self.is_ready = False
        self._report_status("Running")
        exit_code = container.stop(0 if self.has_lost_power else grace_seconds)
        self._write_event(f"exit code {exit_code}")
        return exit_code

    def _probe_container(self, has_ended: threading.Event) -> None:
        started_at = time.monotonic()
        if "startupProbe" in self._spec:
            next(self._iterate_verdicts("startupProbe", started_at, has_ended), None)
        if "livenessProbe" in self._spec:
            verdicts = self._iterate_verdicts("livenessProbe", started_at, has_ended)
            threading.Thread(target=self._kill_on_failure, args=[verdicts], daemon=True).start()
        if "readinessProbe" in self._spec:
            for is_ready in self._iterate_verdicts("readinessProbe", started_at, has_ended):
                if is_ready != self.is_ready:
                    self.is_ready = is_ready
                    self._write_event(f"{is_ready=}")
                    self._report_status("Running")

    def _kill_on_failure(self, verdicts) -> None:
        if not all(verdicts):
            self._write_event("the liveness probe failed")
            self.container.stop(self.pod["spec"]["terminationGracePeriodSeconds"])

    def _iterate_verdicts(self, kind: str, started_at: float, has_ended: threading.Event):
        """Yield True for a success, and False from the probe's threshold of failures on."""
        probe, failure_count = self._spec[kind], 0
        request = probe["httpGet"]
        [port] = [p["containerPort"] for p in self._spec["ports"] if p["name"] == request["port"]]
        url = f"{request['scheme']}://{self.container.sandbox.address}:{port}{request['path']}"
        due_at = started_at + probe.get("initialDelaySeconds", 0)
        while not has_ended.wait(due_at - time.monotonic()):
            due_at = time.monotonic() + probe["periodSeconds"]
            with httpx.Client(verify=False, timeout=probe["timeoutSeconds"]) as client:
                failure_count = 0 if is_serving(client, url) else failure_count + 1
            if not has_ended.is_set() and not 0 < failure_count < probe["failureThreshold"]:
                yield failure_count == 0

    def _report_status(self, phase: str) -> None:
        condition = {"type": "Ready", "status": str(self.is_ready)}
        condition["lastTransitionTime"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        status = {"phase": phase, "podIP": self.container.sandbox.address}
        self._kubernetes.api.patch(
            f"{PODS_PATH}/{self.name}/status",
            content=json.dumps({"status": status | {"conditions": [condition]}}),
            headers={"Content-Type": "application/strategic-merge-patch+json"},
        ).raise_for_status()

    def _write_event(self, text: str) -> None:
        with self.log_path.open("a") as log:
            print(f"{datetime.datetime.now(datetime.UTC).isoformat()} kubelet: {text}", file=log)


def is_serving(client: httpx.Client, url: str) -> bool:
    with contextlib.suppress(httpx.TransportError):
        return client.get(url).is_success
    return False
