"""The kernel cache, in a small package that has a copy of `jit.py`."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import stagewise

CALLEE_SOURCE = """
from stagewise.jit import compile_kernel

@compile_kernel("i8()")
def get_offset():
    return {offset}
"""
CALLER_SOURCE = """
from stagewise.callee import get_offset
from stagewise.jit import compile_kernel

@compile_kernel()
def add_offset(value):
    return value + get_offset()

print(add_offset(10), add_offset(0.5), len(add_offset.stats.cache_hits))
"""


@pytest.fixture
def package(tmp_path):
    directory = tmp_path / "stagewise"
    directory.mkdir()
    for name in ("__init__.py", "files.py", "jit.py"):
        shutil.copy(Path(stagewise.__file__).with_name(name), directory)
    (directory / "callee.py").write_text(CALLEE_SOURCE.format(offset=1))
    (directory / "caller.py").write_text(CALLER_SOURCE)
    return directory


def run_caller(package: Path, prelude: str = "") -> str:
    """Return the two results and the number of cache hits."""
    command = [sys.executable, "-B", "-c", f"{prelude}\nimport stagewise.caller"]
    environment = os.environ | {"NUMBA_CACHE_DIR": "", "XDG_CACHE_HOME": os.devnull}
    return subprocess.check_output(command, cwd=package.parent, env=environment, text=True).strip()


def test_change_to_a_callee_in_another_file_invalidates_the_cache(package):
    assert run_caller(package) == "11 1.5 0"
    (package / "unrelated.py").write_text("VALUE = 1\n")
    assert run_caller(package) == "11 1.5 2"
    (package / "callee.py").write_text(CALLEE_SOURCE.format(offset=20))
    assert run_caller(package) == "30 20.5 0"


@pytest.mark.parametrize(
    "import_statement",
    [
        "from stagewise.settings.limits import OFFSET",
        "from stagewise.settings import OFFSET",
        "from stagewise.settings import (\n    OFFSET,\n    limits,\n)",
        "from stagewise.settings import limits as module\nOFFSET = module.OFFSET",
        "import stagewise.settings.limits\nOFFSET = stagewise.settings.limits.OFFSET",
    ],
)
def test_change_to_a_constant_in_a_module_without_kernels_invalidates_the_cache(
    package, import_statement
):
    (package / "settings").mkdir()
    (package / "settings/__init__.py").write_text("from stagewise.settings.limits import OFFSET\n")
    (package / "settings/limits.py").write_text("from stagewise.base import BASE as OFFSET\n")
    (package / "callee.py").write_text(import_statement + CALLEE_SOURCE.format(offset="OFFSET"))
    (package / "base.py").write_text("BASE = 1\n")
    assert run_caller(package) == "11 1.5 0"
    (package / "base.py").write_text("BASE = 20\n")
    assert run_caller(package) == "30 20.5 0"


def test_private_attributes_of_numba_still_select_the_store(package):
    """`jit.py` sets `Dispatcher._cache` and `Cache._cache_file`, and reads `Cache._impl`."""
    run_caller(package)
    # numba's own store would add an index, and no store would leave the directory empty.
    assert [path.suffix for path in (package / "__pycache__").iterdir()] == [".nbc"] * 3


def test_truncated_cache_files_are_replaced(package):
    run_caller(package)
    for path in (package / "__pycache__").iterdir():
        os.truncate(path, path.stat().st_size // 2)
    assert run_caller(package) == "11 1.5 0"
    assert run_caller(package) == "11 1.5 2"


@pytest.mark.skipif(sys.platform == "win32", reason="uses RLIMIT_FSIZE")
def test_kernels_run_if_cache_writes_fail(package):
    prelude = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))"
    assert run_caller(package, prelude) == "11 1.5 0"


def test_kernels_run_without_a_cache_directory(package):
    (package / "__pycache__").touch()
    assert run_caller(package) == "11 1.5 0"
