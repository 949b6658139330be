"""No child process compiles or loads a kernel: the supervisor has loaded them all."""

import os
import subprocess
import sys

import pytest

from forkline.cli.commands.compile_command import compile_all_kernels
from forkline.compiled.kernel_list import read_kernel_list
from forkline.compiled.parallel_compile import compile_kernels
from forkline.errors import ConfigurationError

# In a fresh interpreter, because other tests load kernels into this one.
SCRIPT = """
import sys
from numba.core.dispatcher import Dispatcher
import forkline.node.roles
from forkline.node.kernels import load_kernels
from forkline.records.formats.batch import pack_batch, unpack_batches
from forkline.records.export import render_ndjson
from forkline.records.ingest import parse_body
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Workload

def list_signatures():
    return {
        (value.py_func.__name__, signature)
        for name, module in list(sys.modules.items()) if name.startswith("forkline.")
        for value in vars(module).values() if isinstance(value, Dispatcher)
        for signature in value.signatures
    }

load_kernels()
loaded = list_signatures()
assert loaded
for pattern in ("shared", "inherited", "zipf", "distinct"):
    generator = RecordGenerator(Workload(worker_count=300, pattern=pattern))
    records = parse_body(b"\\n".join(generator.generate_lines(generator.plan_executions())))
    render_ndjson(unpack_batches(pack_batch(records) + pack_batch(records[:1])))
    forkline.explain(records, fixed_kinds=["observation"])
assert list_signatures() == loaded, list_signatures() - loaded
"""
OMISSION_SCRIPT = """
import importlib, pkgutil
from numba.core.dispatcher import Dispatcher
import forkline
from forkline.compiled.kernel_list import build_type, read_kernel_list
from forkline.node.kernels import load_kernels

load_kernels()
kernels = {
    value
    for module in pkgutil.walk_packages(forkline.__path__, "forkline.")
    if not module.name.endswith("__main__")
    for value in vars(importlib.import_module(module.name)).values()
    if isinstance(value, Dispatcher) and value.targetoptions.get("nogil")
}
assert any(kernel.__name__ == "convert_records" for kernel in kernels)
omitted = sorted(f"{item.__module__}.{item.__name__}" for item in kernels if not item.signatures)
assert not omitted, omitted
called = {(f"{x.__module__}:{x.__name__}", types) for x in kernels for types in x.signatures}
listed = {(x.name, tuple(map(build_type, x.argument_types))) for x in read_kernel_list()}
assert called == listed, f"run scripts/list-kernels for {[name for name, _ in called ^ listed]}"
"""


def test_no_kernel_is_omitted() -> None:
    command = [sys.executable, "-c", OMISSION_SCRIPT]
    completed = subprocess.run(command, capture_output=True, text=True)
    assert completed.returncode == 0, completed.stderr


def test_realistic_runs_need_no_further_kernel() -> None:
    completed = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert completed.returncode == 0, completed.stderr


def test_listed_kernels_compile_into_the_cache_that_a_call_reads(tmp_path) -> None:
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    module, names = "forkline.records.kernels.json_scan", ["count_line_feeds", "find_record_end"]
    kernels = [item for item in read_kernel_list() if item.name.removeprefix(f"{module}:") in names]
    assert compile_kernels(kernels, environment)
    script = f"""
from {module} import {", ".join(names)}
for kernel in {", ".join(names)}:
    kernel(b"{{}}", 0)
    assert kernel.stats.cache_hits
"""
    subprocess.run([sys.executable, "-c", script], env=environment, check=True)


def test_compile_command_fails_for_a_node_but_not_for_an_outdated_list(monkeypatch) -> None:
    monkeypatch.setattr("forkline.compiled.parallel_compile.compile_kernels", lambda *_: False)
    compile_all_kernels()
    monkeypatch.setattr("forkline.cli.commands.compile_command._LOAD_SCRIPT", "raise SystemExit(9)")
    with pytest.raises(ConfigurationError, match="exited with 9"):
        compile_all_kernels()
