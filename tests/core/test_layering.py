"""The package's imports follow the table in docs/architecture.md."""

import ast
import re
from collections import Counter
from collections.abc import Iterable, Iterator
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


def iterate_imported_parts(path: Path) -> Iterator[str]:
    """Yield the top-level part of each import from the package, those in functions included."""
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            for alias in node.names:
                package, _, name = (prefix + alias.name).partition(".")
                if package == "forkline":
                    yield name.partition(".")[0]


def test_each_part_imports_only_from_earlier_layers():
    layer_indexes = read_layer_indexes()
    parts_by_path = {
        path: Path(path.relative_to(PACKAGE_DIRECTORY).parts[0]).stem
        for path in PACKAGE_DIRECTORY.rglob("*.py")
        if path not in (PACKAGE_DIRECTORY / "__init__.py", PACKAGE_DIRECTORY / "__main__.py")
    }
    assert set(parts_by_path.values()) == layer_indexes.keys()

    violations = [
        f"{path} imports {imported}"
        for path, part in parts_by_path.items()
        for imported in iterate_imported_parts(path)
        if imported != part and layer_indexes[imported] >= layer_indexes[part]
    ]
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
        for package, other in [("means", "scores"), ("scores", "means"), ("undeclared", "means")]
        for path in (PACKAGE_DIRECTORY / "pooling" / package).glob("*.py")
        if f"forkline.pooling.{other}" in path.read_text()
    ]
    assert imports == []


def get_module_name(path: Path) -> str:
    parts = path.relative_to(PACKAGE_DIRECTORY.parent).with_suffix("").parts
    return ".".join(parts).removesuffix(".__init__")


def list_imports() -> list[tuple[str, str]]:
    """Return (importer, imported) for all modules, with imports in functions and for typing."""
    paths = {get_module_name(path): path for path in PACKAGE_DIRECTORY.rglob("*.py")}
    return [
        (name, imported if imported in paths else node.module)
        for name, path in paths.items()
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.ImportFrom) and node.module in paths
        for imported in (f"{node.module}.{alias.name}" for alias in node.names)
    ]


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
    exempt_prefixes = ("forkline.pooling.", "forkline.reduce.")
    check_no_cycle(item for item in imports if not item[0].startswith(exempt_prefixes))
