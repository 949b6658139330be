"""A cached kernel is reused, and never outlives the source that it was compiled from."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from forkline.compiled import kernel_cache

KERNEL_SOURCE = """
from forkline.compiled.kernel_cache import compile_cached
from forkline.nested import (
    derived,
)

def get_constant():
    return derived.VALUE

kernel = compile_cached(get_constant)
print(kernel(), sum(kernel.stats.cache_hits.values()))
"""


def create_package(tmp_path: Path) -> Path:
    package = tmp_path / "forkline"
    (package / "nested").mkdir(parents=True)
    (package / "compiled").mkdir()
    shutil.copy(kernel_cache.__file__, package / "compiled")
    (package / "__init__.py").touch()
    (package / "kernel.py").write_text(KERNEL_SOURCE)
    (package / "nested" / "derived.py").write_text("from forkline.constants import VALUE")
    return package


def test_change_in_an_indirectly_imported_module_recompiles(tmp_path: Path) -> None:
    package = create_package(tmp_path)

    def run_kernel(value: int) -> list[str]:
        """Return the kernel's result and its number of cache hits."""
        (package / "constants.py").write_text(f"VALUE = {value}")
        command = [sys.executable, "-B", "-c", "import forkline.kernel"]
        environment = os.environ | {"PYTHONPATH": str(tmp_path)}
        return subprocess.check_output(command, env=environment, text=True).split()

    assert [run_kernel(value) for value in (1, 1, 2)] == [["1", "0"], ["1", "1"], ["2", "0"]]


def test_read_only_installation_caches_elsewhere_or_warns(tmp_path: Path) -> None:
    package = create_package(tmp_path)
    (package / "constants.py").write_text("VALUE = 1")
    # Permissions do not restrict root, so files take the place of the cache directories.
    (package / "__pycache__").touch()
    (tmp_path / "home").touch()
    environment = {"PYTHONPATH": str(tmp_path), "HOME": str(tmp_path / "home")}

    def run_kernel() -> tuple[str, bool]:
        """Return the kernel's result with its number of cache hits, and whether it warned."""
        process = subprocess.run(
            [sys.executable, "-B", "-c", "import forkline.kernel"],
            env=environment | {"TMPDIR": str(tmp_path)},
            capture_output=True,
            text=True,
            check=True,
        )
        return process.stdout.strip(), "NUMBA_CACHE_DIR" in process.stderr

    assert [run_kernel(), run_kernel()] == [("1 0", False), ("1 1", False)]
    (tmp_path / f"forkline-kernels-{os.getuid()}").chmod(0o777)
    assert run_kernel() == ("1 0", True)


def test_kernel_with_zeroed_machine_code_is_cached_again(tmp_path: Path) -> None:
    (create_package(tmp_path) / "constants.py").write_text("VALUE = 1")
    command = [sys.executable, "-B", "-c", "import forkline.kernel"]
    environment = os.environ | {"PYTHONPATH": str(tmp_path), "NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run(command, env=environment, check=True)
    [path] = tmp_path.rglob("*.nbc")
    content = bytearray(path.read_bytes())
    offset = content.index(b"\x7fELF") + 64  # the code follows the ELF header
    content[offset : offset + 64] = bytes(64)
    path.write_bytes(content)
    outputs = [subprocess.check_output(command, env=environment, text=True) for _ in range(2)]
    assert outputs == ["1 0\n", "1 1\n"]  # the result, and the number of cache hits


def test_portable_kernel_loads_beside_another_cache_directory(tmp_path: Path) -> None:
    (create_package(tmp_path) / "constants.py").write_text("VALUE = 1")

    def run_kernel(setup: str = "", **variables: str) -> str:
        command = [sys.executable, "-B", "-c", f"{setup}\nimport forkline.kernel"]
        environment = {"PYTHONPATH": str(tmp_path), **variables}
        return subprocess.check_output(command, env=environment, text=True)

    oldest_cpu = [*kernel_cache.PORTABLE_CPUS][-1]
    assert run_kernel(NUMBA_CPU_NAME=oldest_cpu, NUMBA_CPU_FEATURES="") == "1 0\n"
    assert run_kernel(NUMBA_CACHE_DIR=str(tmp_path / "other")) == "1 1\n"
    assert run_kernel(NUMBA_CACHE_DIR=str(tmp_path / "other"), NUMBA_BOUNDSCHECK="1") == "1 0\n"
    # Permissions do not restrict root, so this makes Numba and `tempfile` find nothing writable.
    read_only_setup = (
        "import os, tempfile; tempfile.tempdir = '/dev/null'; "
        "os.makedirs = lambda *_, **__: os.mkdir('/dev/null/cache')"
    )
    assert run_kernel(read_only_setup, PYTHONWARNINGS="error::RuntimeWarning") == "1 1\n"
