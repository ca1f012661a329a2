# Removed benchmarks

`benchmarks/` had 49 files in one directory, and many served figures that the manual no longer has. Every
refactoring had to update them, or left them broken unnoticed. They are now grouped by purpose, and a script
stays only while a published figure, a test or CONTRIBUTING.md needs it. Other journal entries name these:

| Last commit | Paths under `benchmarks/` |
|---|---|
| `89edf4f` | `goodput/rebalancing.py`, `kernels/optimizer_step.py`, `kernels/transport.py`, `real_size/wire_chain.py` |
| `5d99b07` | `operations/worker_caps.py`, `operations/blob_transfer.py`, `kernels/executor.py`, `detection/attacking_worker.py` |
| `8715816` | `real_size/wire.py`, `real_size/wire_stalls.py` |
| `cddd2e8` | `codec_quality.py` |
| `aaacc1b` | `joining_workers.py`, `rejected_designs.py` |
| `505125f` | `detector_cost.py`, `upload_checks.py`, `upload_cost.py` |
| `4b9ce72` | `fault_history.py`, `fault_outage.py` |
| `5e814eb` | `backdoor.py`, `published_method.py` |
| `df5761d` | `roofline_streaming.py`, `simulate_streaming.py` |

The last result of `worker_caps.py`: on loopback, caps of 4 Mbit/s up and 6 down were exceeded by at most 7%
over 2 s and 1% over 10 s.

`goodput/baseline_multi_machine.py` (last in `f168274`) no longer ran. The scripts of `1b2c2ed` time both that release and the baseline commit.
