# The baseline commit

Speed is measured against `d517118260190e919bd1949188cd53f6c99cd081`, an early version that trains
end to end with verification, TLS and durable commits. It already compresses, and already selects
workers by uplink, so it is not a naive design.

Goodput is in committed microbatches a second: the median and range of three runs, alternating the
two commits. The machine has 32 virtual cores of an AMD EPYC (family 25: AVX2, no AVX-512), and was
otherwise idle. Python 3.11, PyTorch 2.13.0.

| Run | Baseline | Later commit | Ratio |
|---|---|---|---|
| `tiny`, 16 x 1, 16 cores | 279 (257 to 295) | 381 (360 to 383) at `62a0b06` | 1.37 |
| `tiny`, 16 x 30, 16 cores | 158 (148 to 159) | 198 (191 to 205) at `62a0b06` | 1.26 |
| `home`, 16 x 30, 48 attackers, 32 cores | 41.7 (39.4 to 42.2) | 52.5 (49.8 to 57.2) at `3999ad1` | 1.26 |

On one machine `home` is bound by the CPU, so this row understates any gain on the links. Its median
step is 6.1 s (6.0 to 6.4) at the baseline, and 5.0 s (4.3 to 5.1) later. The baseline's workers
compute in float32. The later ones use bfloat16, which this processor has to emulate. Within the 10
steps the baseline evicts 30 or 31 of the 48 attackers, and the later commit 47. Neither evicts an
honest worker.

## Commands

The baseline has no `benchmarks/goodput.py`. Run the current script in a checkout of each commit:

```sh
export OMP_NUM_THREADS=1 PYTHONPATH=$PWD/src
goodput="python CURRENT_CHECKOUT/benchmarks/goodput.py --set data.validation_fraction=0"
taskset -c 0-15 $goodput --preset tiny --workers-per-stage 1 --steps 18 --warmup-steps 3
taskset -c 0-15 $goodput --preset tiny --workers-per-stage 30 --steps 10 --warmup-steps 3
$goodput --preset home --attack mixed,count=48 --steps 10 --warmup-steps 4
```
