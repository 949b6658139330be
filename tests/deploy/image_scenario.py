"""A node from the image starts without compiling, and gives the same bits on other processors."""

import shutil
import time
from pathlib import Path

import httpx
import msgspec

import forkline
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Workload
from forkline.tokens import create_token
from tests.cluster.helpers import get_statistics
from tests.deploy.containers import Container, Network, wait_until
from tests.deploy.image_builder import Image
from tests.deploy.kubernetes import is_serving

MAX_START_SECONDS = 5
SECRET = "0123456789abcdef"
# The QEMU model, if any, and further variables.
PROCESSORS = {
    "native": (None, {}),
    "native-avx2": (
        None,
        {
            "NUMBA_CPU_NAME": "x86-64-v3",
            "NUMBA_CPU_FEATURES": "",
            "NPY_DISABLE_CPU_FEATURES": "X86_V4 AVX512_ICL AVX512_SPR",
            "OPENBLAS_CORETYPE": "Haswell",
        },
    ),
    # Under QEMU 7.2, NumPy's AVX2 `argsort` returns a wrong order. `native-avx2` covers that code.
    "haswell": ("Haswell", {"NPY_DISABLE_CPU_FEATURES": "X86_V3"}),
    "nehalem": ("Nehalem", {}),
}
WORKLOADS = {
    "means": Workload(worker_count=400, fork_effect_stddev=0.05),
    "pass-fail": Workload(
        worker_count=400, score_type="pass-fail", noise_fraction=0.3, tag_count=25
    ),
    "graded": Workload(worker_count=400, score_type="graded", noise_fraction=0.3, pattern="zipf"),
}


def check_image(directory: Path, image: Image, network: Network) -> None:
    assert list(image.root.glob("opt/forkline/lib/*/*/forkline/compiled/kernel_list.jsonl"))
    outcomes = {name: _run_node(directory, image, network, name) for name in PROCESSORS}
    for name, (_, results) in outcomes.items():
        assert results == outcomes["native"][1], f"the results on {name} differ"
    assert outcomes["native"][0] < MAX_START_SECONDS


def _run_node(directory: Path, image: Image, network: Network, name: str) -> tuple[float, list]:
    """Return the seconds until the node is ready, and its results. Only its volume is writable."""
    model, variables = PROCESSORS[name]
    sandbox, log_path = network.create_sandbox(name), directory / f"{name}.log"
    etcd_url = f"http://{sandbox.address}:2379"
    etcd = Container(image, sandbox)
    etcd.mount_options = ["--perms", "1777", "--tmpfs", "/var/lib/forkline"]
    etcd.environment = {
        "ETCD_DATA_DIR": "/var/lib/forkline/etcd",
        "ETCD_LISTEN_CLIENT_URLS": etcd_url,
        "ETCD_ADVERTISE_CLIENT_URLS": etcd_url,
    }
    etcd.start(["etcd"], directory / f"{name}-etcd.log")
    (volume := directory / name).mkdir()
    volume.chmod(0o777)
    shutil.copy(shutil.which("qemu-x86_64-static"), volume / "qemu")
    environment = {
        "FORKLINE_NAME": name,
        "FORKLINE_ADVERTISED_HOST": name,
        "FORKLINE_METADATA_URLS": etcd_url,
        "FORKLINE_SECRET": SECRET,
        "FORKLINE_AUTO_INIT": "1",
        "FORKLINE_REPLICATION_FACTOR": "1",
        "FORKLINE_PROCESSES": "2",
        # A compilation warns that it cannot be cached.
        "PYTHONWARNINGS": "error::RuntimeWarning:forkline.compiled.kernel_cache",
    }
    node = Container(
        image, sandbox, environment | variables, ["--bind", volume, "/var/lib/forkline"]
    )
    emulator = ["/var/lib/forkline/qemu", "-cpu", model, "/opt/forkline/bin/python"]
    url = f"http://{name}:7400"
    with httpx.Client() as client:
        wait_until(lambda: is_serving(client, f"{etcd_url}/health"), "etcd")
        started_at = time.monotonic()
        node.start([*emulator, "-m", "forkline", "node"] if model else [], log_path)
        wait_until(lambda: is_serving(client, f"{url}/readyz") or not node.is_running(), name)
    assert node.is_running(), log_path.read_text()
    print(f"{name}: ready in {(seconds := time.monotonic() - started_at):.1f} s")
    results = []
    with forkline.Client(url, token=create_token(SECRET, "operate")) as client:
        for run_id, workload in WORKLOADS.items():
            generator = RecordGenerator(workload)
            client.create_run(run_id)
            lines = generator.generate_lines(generator.plan_executions())
            client.submit_many(run_id, map(msgspec.json.decode, lines))
            results += [get_statistics(client.seal(run_id)), client.get_explanation(run_id)]
    assert node.stop(70) == 0
    etcd.stop(10)
    return seconds, results
