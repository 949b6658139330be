"""The package's imports follow the table in docs/architecture.md."""

import ast
import functools
import math
import re
from collections import Counter
from collections.abc import Iterable
from graphlib import TopologicalSorter
from itertools import accumulate
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
PACKAGE_DIRECTORY = REPOSITORY_DIRECTORY / "src" / "forkline"


def read_layer_indexes() -> dict[str, int]:
    text = (REPOSITORY_DIRECTORY / "docs" / "architecture.md").read_text()
    section = text.partition("## Packages")[2].partition("\n## ")[0]
    rows = re.findall(r"^\| (`.*?) \|", section, re.MULTILINE)
    return {name: index for index, row in enumerate(rows) for name in re.findall(r"\w+", row)}


def get_module_name(path: Path) -> str:
    parts = path.relative_to(PACKAGE_DIRECTORY.parent).with_suffix("").parts
    return ".".join(parts).removesuffix(".__init__")


@functools.cache
def list_imports() -> list[tuple[str, str]]:
    """Return (importer, imported) for all modules, with imports in functions and for typing."""
    paths = {get_module_name(path): path for path in PACKAGE_DIRECTORY.rglob("*.py")}
    imports = []
    for name, path in paths.items():
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                imports += [(name, alias.name) for alias in node.names if alias.name in paths]
            elif isinstance(node, ast.ImportFrom) and node.module in paths:
                members = (f"{node.module}.{alias.name}" for alias in node.names)
                imports += [(name, item if item in paths else node.module) for item in members]
    return imports


def test_each_part_imports_only_from_earlier_layers():
    layer_indexes = read_layer_indexes()
    paths = PACKAGE_DIRECTORY.rglob("*.py")
    parts = {Path(path.relative_to(PACKAGE_DIRECTORY).parts[0]).stem for path in paths}
    assert parts - {"__init__", "__main__"} == layer_indexes.keys()

    violations = []
    for importer, imported in list_imports():
        part, imported_part = (f"{name}.".split(".")[1] for name in (importer, imported))
        if part not in layer_indexes or imported_part == part:
            continue
        if layer_indexes.get(imported_part, math.inf) >= layer_indexes[part]:
            violations.append(f"{importer} imports {imported}")
    assert violations == []


def test_file_names_and_public_class_names_are_unique():
    paths = [path for path in PACKAGE_DIRECTORY.rglob("*.py") if not path.name.startswith("__")]
    counts = Counter(path.name for path in paths)
    for path in paths:
        counts.update(re.findall(r"^class ([A-Z]\w*)", path.read_text(), re.MULTILINE))
    assert [name for name, count in counts.items() if count > 1] == []


def test_methods_for_means_and_for_scores_do_not_import_each_other():
    imports = [
        f"{path} imports {other}"
        for name in ("design", "undeclared", "scores")
        for package, other in [("means", name), (name, "means")]
        for path in (PACKAGE_DIRECTORY / "pooling" / package).glob("*.py")
        if f"forkline.pooling.{other}" in path.read_text()
    ]
    assert imports == []


def check_no_cycle(imports: Iterable[tuple[str, str]]) -> None:
    sorter = TopologicalSorter()
    for importer, imported in imports:
        sorter.add(importer, imported)
    sorter.prepare()  # raises `CycleError`, which names the cycle


def test_modules_have_no_import_cycle():
    check_no_cycle(list_imports())


def test_packages_have_no_import_cycle():
    """An import counts between the two children of the innermost package that has both modules."""
    imports = []
    for importer, imported in list_imports():
        prefixes = (accumulate(name.split("."), "{}.{}".format) for name in (importer, imported))
        imports += [(a, b) for a, b in zip(*prefixes, strict=False) if a != b][:1]
    check_no_cycle(imports)
