"""No child process compiles or loads a kernel: the supervisor has loaded them all."""

import subprocess
import sys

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


def test_realistic_runs_need_no_further_kernel() -> None:
    completed = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert completed.returncode == 0, completed.stderr
