"""`server/http` imports no other part of the server, and has no import cycle."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

from forkline.server import http


def list_server_imports(path):
    nodes = [n for n in ast.walk(ast.parse(path.read_text())) if isinstance(n, ast.ImportFrom)]
    names = [name for n in nodes for name in (n.module, *(f"{n.module}.{a.name}" for a in n.names))]
    return [name for name in names if name.startswith("forkline.server.")]


def test_http_layer_is_acyclic_and_knows_no_route():
    directory = Path(http.__file__).parent
    imports = {}
    for path in directory.rglob("*.py"):
        parts = path.relative_to(directory).with_suffix("").parts
        imports[".".join([http.__name__, *parts])] = list_server_imports(path)
    assert imports[f"{http.__name__}.poller"]
    assert [n for names in imports.values() for n in names if not n.startswith(http.__name__)] == []
    TopologicalSorter(imports).prepare()
