"""Check and time a GPU as a worker of the 7B model.

    python -m benchmarks.kernels.gpu [PART ...]

`digests` compares the results of each architecture with the CPU's, with and without masks, and
`codecs` the payloads of each codec. `passes` times the three passes of a middle stage, alternately
with PyTorch's float32 and bfloat16. `step` sends a worker's engine the requests of overlapping
steps: a delta, a share of 8 or 9 microbatches with its upload, and the audits of four such shares.
It limits the GPU's memory to the stage's requirement plus each of `--spare-gb`. `cluster` adds
`stagewise worker --device cuda` processes to a local cluster of CPU workers, and fails on a strike.

Needs about 32 GB of system memory and 16 GB on the GPU. Each result is a JSON line, and the exit
code is 1 if a check fails.
"""

import argparse
import json
import sys

import torch

from benchmarks.kernels.gpu.cluster import train_cluster
from benchmarks.kernels.gpu.payloads import compare_payloads
from benchmarks.kernels.gpu.stage import compare_digests, measure_passes
from benchmarks.kernels.gpu.step import measure_steps
from stagewise.numerics.devices import set_current_device

PARTS = {
    "digests": compare_digests,
    "codecs": compare_payloads,
    "passes": measure_passes,
    "step": measure_steps,
    "cluster": train_cluster,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART", help=f"Default: {' '.join(PARTS)}.")
    parser.add_argument("--device", type=torch.device, default="cuda")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--stages", type=int, nargs="+", default=[1, 15], help="For `step`.")
    parser.add_argument("--spare-gb", type=float, nargs="+", default=[0, 8], help="For `step`.")
    parser.add_argument("--strikes", type=int, choices=(0, 1), default=0, help="For `step`.")
    parser.add_argument("--upload-codec", default="int2", help="For `step`.")
    parser.add_argument("--steps", type=int, default=50, help="Of each GPU worker in `cluster`.")
    parser.add_argument("--timeout", type=float, default=400.0, help="Of `cluster`, in seconds.")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"PART must be one of {list(PARTS)}, got {sorted(unknown)}")
    set_current_device(options.device)
    if options.device.type == "cuda":
        print(json.dumps({"device": torch.cuda.get_device_name(), "torch": torch.__version__}))
    has_failed = False
    for name in options.parts or PARTS:
        for result in PARTS[name](options):
            print(json.dumps({"part": name, **result}), flush=True)
            has_failed |= not result.get("passed", True)
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
