"""The imports between packages follow the table in CONTRIBUTING.md."""

import ast
import graphlib
import re
from collections.abc import Iterator
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parent.parent
SOURCE_DIRECTORY = ROOT_DIRECTORY / "src" / "stagewise"


def read_row_indices() -> dict[str, int]:
    text = (ROOT_DIRECTORY / "CONTRIBUTING.md").read_text(encoding="utf-8")
    section = text.partition("## Layout")[2].partition("\n## ")[0]
    first_cells = re.findall(r"^\| (`.*?) \|", section, re.MULTILINE)
    return {
        package: row_index
        for row_index, cell in enumerate(first_cells)
        for package in re.findall(r"`(\w+)`", cell)
    }


def list_modules() -> Iterator[tuple[str, Path]]:
    """Yield the package and the path of each module, except `__init__` and `__main__`."""
    for path in sorted(SOURCE_DIRECTORY.rglob("*.py")):
        package = path.relative_to(SOURCE_DIRECTORY).parts[0].removesuffix(".py")
        if not package.startswith("__"):
            yield package, path


def list_imported_names(path: Path) -> list[str]:
    """Imports inside functions and under `TYPE_CHECKING` count too."""
    names = []
    for node in ast.walk(ast.parse(path.read_bytes())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path}:{node.lineno} has a relative import"
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    return names


def find_imported_packages(path: Path) -> set[str]:
    names = list_imported_names(path)
    return {name.split(".")[1] for name in names if name.startswith("stagewise.")} - {"__version__"}


def test_table_lists_every_package():
    assert read_row_indices().keys() == {package for package, _ in list_modules()}


def test_packages_import_only_from_earlier_rows():
    row_indices = read_row_indices()
    violations = [
        f"{path.relative_to(SOURCE_DIRECTORY)} imports {imported}"
        for package, path in list_modules()
        for imported in sorted(find_imported_packages(path) - {package})
        if row_indices[imported] >= row_indices[package]
    ]
    assert violations == []


def test_storage_modules_have_no_import_cycle():
    prefix = "stagewise.storage."
    imports = {
        path.stem: {
            name.split(".")[2] for name in list_imported_names(path) if name.startswith(prefix)
        }
        for path in (SOURCE_DIRECTORY / "storage").glob("*.py")
    }
    assert set(graphlib.TopologicalSorter(imports).static_order()) == imports.keys()
