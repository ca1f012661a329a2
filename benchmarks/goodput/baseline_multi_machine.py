"""Run `multi_machine.py`, with the same options, on the source of the baseline commit.

    PYTHONPATH=BASELINE_CHECKOUT/src python benchmarks/goodput/baseline_multi_machine.py ...

Two helper functions have moved since that commit. The nodes run its code unchanged.
"""

import importlib
import runpy
import sys

BASELINE_MODULE_NAMES = {
    "stagewise.files": "stagewise.deployment.files",
    "stagewise.file_limit": "stagewise.launcher.resources",
}

if __name__ == "__main__":
    for name, baseline_name in BASELINE_MODULE_NAMES.items():
        sys.modules[name] = importlib.import_module(baseline_name)
    runpy.run_module("multi_machine", run_name="__main__")
