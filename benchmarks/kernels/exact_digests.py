"""Print digests of seeded operations and stages, which must be equal on all machines.

    python -m benchmarks.kernels.exact_digests --device cpu --seeds 60

There is one line for the reference back end, and one for the back end that the device selects.
"""

import argparse
import hashlib
import platform

import torch

from stagewise.exact.cases import OPERATIONS
from stagewise.exact.conformance import compute_digest
from stagewise.exact.selection import select_backend
from tests.exact.comparison import draw_case
from tests.model.stages import compute_stage_digest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", type=torch.device, default="cpu")
    parser.add_argument("--seeds", type=int, default=60)
    parser.add_argument("--flush-subnormals", action="store_true")
    options = parser.parse_args()
    torch.set_flush_denormal(options.flush_subnormals)
    cases = [draw_case(seed) for seed in range(options.seeds)]
    for uses_reference in (True, False):
        backend = select_backend(options.device, uses_reference)
        digests = "".join(compute_digest(backend, name, cases) for name in OPERATIONS)
        print(
            f"operations {hashlib.sha256(digests.encode()).hexdigest()[:16]}, "
            f"stages {compute_stage_digest(options.seeds, options.device, uses_reference)}: "
            f"{backend.name} on {options.device}, {platform.machine()}, torch {torch.__version__}",
            flush=True,
        )


if __name__ == "__main__":
    main()
