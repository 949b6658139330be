"""The tasks of docs/kubernetes.md and the ways in which pods restart, under load."""

import json
import re
import shutil
import ssl
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx

import forkline
from forkline.errors import UnauthenticatedError
from forkline.tokens import create_token
from tests.deploy.containers import GATEWAY, Network, run_command, wait_until
from tests.deploy.image_builder import REPOSITORY, Image
from tests.deploy.kubernetes import HOST_ZONES, NAMESPACE, Kubernetes
from tests.deploy.test_alerts import find_alert_metric_names
from tests.deploy.traffic import DAMAGE_MESSAGE, Traffic

NODES = [f"forkline-node-{index}" for index in range(3)]
ETCD_MEMBERS = [f"forkline-etcd-{index}" for index in range(3)]
DOMAIN = f"{NAMESPACE}.svc.cluster.local"
NODE_URLS = [f"https://{name}.forkline-node.{DOMAIN}:7400" for name in NODES]
BUCKET_ENDPOINT = f"http://{GATEWAY}:21003"
DNS_CACHE_SECONDS = 10
VALUES = (
    f"image=forkline,dnsCacheSeconds={DNS_CACHE_SECONDS},node.cores=1",
    "objectStore.url=s3://evals/a,objectStore.credentialsSecretName=bucket",
    "objectStore.cacheGib=0,node.env.FORKLINE_RETENTION_SECONDS=2592000",
)


class ChartScenario:
    def __init__(self, directory: Path, image: Image, network: Network) -> None:
        self._keys = directory / "keys"
        self._chart = shutil.copytree(REPOSITORY / "deploy/helm/forkline", directory / "chart")
        self._kubernetes = Kubernetes(directory, image, network, DNS_CACHE_SECONDS - 1)
        self._workers = self._kubernetes.workers

    def run_phases(self) -> None:
        self._install_chart()
        self._traffic = traffic = Traffic(self._open_client)
        for phase, may_fail in (
            (self._check_metrics, False),
            (self._rotate_secret, False),
            (self._renew_certificate, False),
            (self._drain_hosts, False),
            (self._kill_container, False),
            (self._cut_power_of_all_hosts, True),
            (self._upgrade_release, True),
            (self._reinstall_chart, True),
            (self._add_and_remove_node, False),
            (self._replace_node_volume, False),
            (self._replace_etcd_volume, False),
            (self._recover_metadata, True),
        ):
            started_at = time.monotonic()
            phase()
            self._wait_until_healthy()
            name = f"{phase.__name__[1:]} in {time.monotonic() - started_at:.0f} s"
            traffic.report_phase(name, may_fail=may_fail)
        traffic.verify_records()
        assert "the liveness probe failed" not in self._read_node_logs()

    def _install_chart(self) -> None:
        self._kubernetes.start_server("moto_server", "--host", GATEWAY, "--port", 21003)
        bucket_url = f"{BUCKET_ENDPOINT}/evals"
        run_command("curl", "-s", "--retry", 30, "--retry-connrefused", "-X", "PUT", bucket_url)
        self._create_keys()
        self._create_secret("forkline-secret", f"--from-file={self._keys}/secret")
        credentials = {"ENDPOINT": BUCKET_ENDPOINT, "ACCESS_KEY_ID": "a", "SECRET_ACCESS_KEY": "b"}
        self._create_secret(
            "bucket", *(f"--from-literal=AWS_{k}={v}" for k, v in credentials.items())
        )
        started_at = time.monotonic()
        self._run_helm("install", *VALUES)
        print(f"helm install --wait: {time.monotonic() - started_at:.0f} s")
        values = "externalEtcd.urls={https://a:2379,https://b:2379},externalEtcd.tlsSecretName=c"
        values += ",externalEtcd.user=d,externalEtcd.passwordSecretName=e,image=f"
        options = "other", self._chart, "--set", values, "--set-json", "topologyKeys=[]"
        manifest = self._kubernetes.run_tool("helm", "template", *options)
        options = "create", "--dry-run=server", "--warnings-as-errors", "--filename=-"
        assert "other-etcd" not in self._kubernetes.run_tool("kubectl", *options, input=manifest)
        zones = [node["zone"] for node in self._wait_until_healthy()["nodes"]]
        assert sorted(zones) == sorted(set(HOST_ZONES.values())), zones

    def _check_metrics(self) -> None:
        token = create_token((self._keys / "secret").read_text().strip(), "read", None)
        context = ssl.create_default_context(cafile=self._keys / "ca.crt")
        with httpx.Client(verify=context, headers={"Authorization": f"Bearer {token}"}) as client:
            text = client.get(f"{NODE_URLS[0]}/metrics").text
        text += httpx.get(f"http://{ETCD_MEMBERS[0]}.forkline-etcd.{DOMAIN}:2381/metrics").text
        missing_names = find_alert_metric_names() - set(re.findall(r"^\w+", text, re.MULTILINE))
        assert not missing_names, missing_names

    def _rotate_secret(self) -> None:
        old_client = self._open_client()
        (self._keys / "secret").write_text(uuid.uuid4().hex)
        self._create_secret("forkline-secret-2", f"--from-file={self._keys}/secret")
        self._run_helm("upgrade", "secretName=forkline-secret-2,previousSecretName=forkline-secret")
        self._traffic.client = self._open_client()
        self._run_helm("upgrade", "previousSecretName=")
        try:
            old_client.get_cluster_status()
        except UnauthenticatedError:
            return
        raise AssertionError("a token of the previous secret still works")

    def _renew_certificate(self) -> None:
        (self._keys / "tls.crt").unlink()
        self._create_keys("forkline-tls-2")
        self._run_helm("upgrade", "tlsSecretName=forkline-tls-2")

    def _drain_hosts(self) -> None:
        """Drain the hosts of all nodes at once, which leaves their order to the budgets."""
        hosts = [self._workers[name].pod["spec"]["nodeName"] for name in NODES]
        with ThreadPoolExecutor() as executor:
            drains = [
                executor.submit(self._run_kubectl, "drain", host, "--delete-emptydir-data")
                for host in hosts
            ]
            while not all(drain.done() for drain in drains):
                for names in NODES, ETCD_MEMBERS:
                    containers = [self._workers[name].container for name in names]
                    assert sum(bool(item and item.is_running()) for item in containers) >= 2, names
                time.sleep(0.05)
        for drain in drains:
            drain.result()
        self._wait_until_healthy()
        assert not {self._workers[name].pod["spec"]["nodeName"] for name in NODES} & set(hosts)
        self._run_kubectl("uncordon", *hosts)

    def _kill_container(self) -> None:
        worker = self._workers[NODES[1]]
        worker.container.stop(0)
        wait_until(lambda: worker.restart_count, "the container's restart")

    def _cut_power_of_all_hosts(self) -> None:
        """Only the processes and the memory are lost here, not the unsynced writes."""
        self._kubernetes.boot_ids = {host: str(uuid.uuid4()) for host in HOST_ZONES}
        for worker in self._workers.values():
            worker.has_lost_power = True
        self._run_kubectl("delete", "pod", *NODES, *ETCD_MEMBERS)
        self._promote_after_reboot()

    def _upgrade_release(self) -> None:
        path = self._chart / "Chart.yaml"
        path.write_text(re.sub("appVersion: .*", "appVersion: next", path.read_text()))
        arguments = "upgrade", "forkline", self._chart, "--reset-then-reuse-values"
        output = self._kubernetes.run_tool(
            "helm", *arguments, check=False, stderr=subprocess.STDOUT
        )
        assert "cannot run together" in output, output
        self._stop_pods("node")
        self._run_helm("upgrade", "image=forkline:next")
        self._promote_after_reboot()

    def _reinstall_chart(self) -> None:
        self._kubernetes.run_tool("helm", "uninstall", "forkline", "--wait", "--cascade=foreground")
        self._run_helm("install", *VALUES, "secretName=forkline-secret-2")
        self._promote_after_reboot()

    def _add_and_remove_node(self) -> None:
        self._run_helm("upgrade", "node.replicas=4")
        assert len(self._wait_until_healthy()["nodes"]) == 4
        self._run_admin_command("cluster", "drain", "forkline-node-3")
        self._wait_until_healthy()
        self._run_helm("upgrade", "node.replicas=3")
        self._run_kubectl("wait", "pod/forkline-node-3", "--for=delete")
        self._run_admin_command("cluster", "remove", "forkline-node-3", "--yes")
        self._run_kubectl("delete", "pvc", "data-forkline-node-3")

    def _replace_node_volume(self) -> None:
        assert DAMAGE_MESSAGE not in self._read_node_logs(), "an earlier phase has damaged a disk"
        self._delete_volume(NODES[0])
        self._wait_until_healthy()
        assert DAMAGE_MESSAGE in self._read_node_logs()

    def _replace_etcd_volume(self) -> None:
        etcd, name = self._workers[ETCD_MEMBERS[0]].container, ETCD_MEMBERS[2]
        self._run_helm("upgrade", "etcd.initialClusterState=existing")
        [line] = [
            line for line in etcd.execute("etcdctl", "member", "list").splitlines() if name in line
        ]
        etcd.execute("etcdctl", "member", "remove", line.partition(",")[0])
        self._delete_volume(name)
        url = f"https://{name}.forkline-etcd.{DOMAIN}:2380"
        wait_until(
            lambda: etcd.execute("etcdctl", "member", "add", name, "--peer-urls", url, check=False),
            "the addition",
        )
        self._run_helm("upgrade", "etcd.initialClusterState=new")

    def _recover_metadata(self) -> None:
        self._stop_pods("node")
        self._stop_pods("etcd")
        self._run_kubectl("delete", "pvc", *(f"data-{name}" for name in ETCD_MEMBERS))
        self._run_helm("upgrade", "node.env.FORKLINE_RECOVER_METADATA=1")
        self._promote_after_reboot()
        self._wait_until_healthy()
        self._run_helm("upgrade", "node.env.FORKLINE_RECOVER_METADATA=0")

    def _promote_after_reboot(self) -> None:
        """After all pods have restarted, the cluster only reads its bucket until its promotion."""
        self._wait_until_ready()
        arguments, message = ("cluster", "status", "--json"), "all nodes have rebooted"
        wait_until(lambda: message in self._run_admin_command(*arguments, check=False), message)
        self._run_admin_command("cluster", "promote")

    def _stop_pods(self, component: str) -> None:
        self._run_kubectl("scale", f"statefulset/forkline-{component}", "--replicas=0")
        selector = f"--selector=app.kubernetes.io/component={component}"
        self._run_kubectl("wait", "pod", selector, "--for=delete", "--timeout=2m")

    def _delete_volume(self, pod_name: str) -> None:
        self._run_kubectl("delete", "pvc", f"data-{pod_name}", "--wait=false")
        self._run_kubectl("delete", "pod", pod_name)

    def _create_keys(self, secret_name: str = "forkline-tls") -> None:
        names = [f"*.forkline-node.{DOMAIN}", f"*.forkline-etcd.{DOMAIN}", f"forkline.{DOMAIN}"]
        run_command(REPOSITORY / "deploy/image/forkline-create-keys", self._keys, *names)
        files = "tls.crt", "tls.key", "ca.crt"
        self._create_secret(secret_name, *(f"--from-file={self._keys / name}" for name in files))

    def _create_secret(self, name: str, *options: str) -> None:
        self._run_kubectl("create", "secret", "generic", name, *options)

    def _run_kubectl(self, *arguments: object) -> str:
        return self._kubernetes.run_tool("kubectl", *arguments)

    def _run_helm(self, command: str, *values: str) -> None:
        options = ["--wait", "--timeout=4m", "--set", ",".join(values)]
        options += ["--reset-then-reuse-values"] * (command == "upgrade")
        self._kubernetes.run_tool("helm", command, "forkline", self._chart, *options)

    def _open_client(self) -> forkline.Client:
        token = create_token((self._keys / "secret").read_text().strip(), "operate", None)
        return forkline.Client(NODE_URLS, token=token, ca_file=str(self._keys / "ca.crt"))

    def _wait_until_ready(self) -> None:
        wait_until(
            lambda: all(self._workers[n].is_ready for n in NODES + ETCD_MEMBERS), "readiness"
        )

    def _wait_until_healthy(self) -> dict:
        self._wait_until_ready()
        return json.loads(self._run_admin_command("cluster", "status", "--wait", 240, "--json"))

    def _run_admin_command(self, *arguments: object, **options) -> str:
        container = self._workers[NODES[0]].container
        url = container.environment["FORKLINE_URL"]
        return container.execute("forkline-admin", *arguments, "--url", url, **options)

    def _read_node_logs(self) -> str:
        return "".join(self._workers[name].log_path.read_text() for name in NODES)
