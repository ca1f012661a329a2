"""Compute what the links of a preset allow for one step, with computers that take no time.

    python benchmarks/roofline.py --preset home --set local.verifier_mbit=1000

Prints two figures for the links that `stagewise local` draws from the seed:

- `bound`: no schedule with these codecs and this participation is faster. It adds the latency of
  the best possible path, the time for the busiest link to carry a step's hand-offs, and one upload.
- `queue_model`: this scheduler, store-and-forward, with queueing on the workers' links.
"""

import argparse
import json
import math
import random
import statistics
from dataclasses import dataclass

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.deployment.run_file import load_config
from stagewise.launcher.topology import MEGABIT, draw_worker_link, format_worker_name
from stagewise.model.layout import create_layout
from stagewise.verifier.pool import WorkerPool
from stagewise.verifier.routing import Router, compute_capacity

UPDATE_LOG_BYTES_PER_PARAMETER = 2


@dataclass(frozen=True)
class Worker:
    """Rates are in bytes per second."""

    uplink: float
    downlink: float
    round_trip_seconds: float


@dataclass(frozen=True)
class StageModel:
    workers: list[Worker]
    hand_off_size: int
    upload_size: int
    delta_size: int
    log_size: int

    def get_hop_seconds(self, worker: Worker) -> float:
        return self.hand_off_size / worker.uplink + self.get_latency_seconds(worker)

    def get_latency_seconds(self, worker: Worker) -> float:
        return self.hand_off_size / worker.downlink + worker.round_trip_seconds

    def get_capacity(self, worker: Worker) -> float:
        return compute_capacity(
            self.hand_off_size / worker.uplink, self.get_latency_seconds(worker)
        )


def create_stage_model(config: RunConfig, stage_index: int, evicted_fraction: float) -> StageModel:
    slot_count = round(config.local.workers_per_stage * (1 - evicted_fraction))
    workers = []
    for slot in range(slot_count):
        seed = f"{config.training.seed}/{format_worker_name(stage_index, slot)}"
        link = draw_worker_link(config.local, random.Random(seed))
        rates = link.uplink_bits_per_second / 8, link.downlink_bits_per_second / 8
        workers.append(Worker(*rates, link.round_trip_seconds))
    workers.sort(key=lambda worker: -worker.uplink)
    layout = create_layout(config.model, stage_index)
    codecs = StageCodecs(layout, config.compression)
    return StageModel(
        workers[: math.ceil(config.scheduling.participation * slot_count)],
        codecs.hand_off_size,
        min(WorkerPool(config, codecs).upload_sizes.values()),
        codecs.replica.delta_size,
        UPDATE_LOG_BYTES_PER_PARAMETER * layout.parameter_count + codecs.replica.delta_size,
    )


def compute_bound(stages: list[StageModel], microbatch_count: int, verifier_rate: float) -> float:
    first = stages[0]
    download = min(first.delta_size / worker.downlink for worker in first.workers)
    path = sum(2 * min(map(stage.get_hop_seconds, stage.workers)) for stage in stages[1:-1])
    hand_offs = max(
        2 * microbatch_count * stage.hand_off_size / sum(worker.uplink for worker in stage.workers)
        for stage in stages
    )
    upload = first.upload_size / first.workers[-1].uplink
    verifier_bytes = (
        4 * microbatch_count * first.hand_off_size
        + len(first.workers) * first.delta_size
        + first.log_size
    )
    return max(download + max(path, hand_offs) + upload, verifier_bytes / verifier_rate)


def simulate_step(
    stages: list[StageModel], microbatch_count: int, verifier_rate: float, generator: random.Random
) -> float:
    """Time 0 is the end of the optimizer step, when the deltas and the update log leave."""
    first = stages[0]
    commit_time = (len(first.workers) * first.delta_size + first.log_size) / verifier_rate
    times = [commit_time] * microbatch_count
    downlink_free = [[s.delta_size / worker.downlink for worker in s.workers] for s in stages]
    uplink_free = [[0.0] * len(stage.workers) for stage in stages]
    routes: list[dict[int, int]] = [{} for _ in stages]
    path = [(index, True) for index in range(len(stages))]
    for index, is_forward in [*path, *((index, False) for index, _ in reversed(path))]:
        stage = stages[index]
        capacities = list(map(stage.get_capacity, stage.workers))
        router = Router(dict(enumerate(capacities)), generator)
        has_input = index != (0 if is_forward else len(stages) - 1)
        has_output = index != (len(stages) - 1 if is_forward else 0)
        for microbatch in sorted(range(microbatch_count), key=times.__getitem__):
            slot = routes[index][microbatch] if not is_forward else router.draw_worker()
            routes[index][microbatch], worker = slot, stage.workers[slot]
            received = max(downlink_free[index][slot], times[microbatch])
            received += has_input * stage.hand_off_size / worker.downlink
            sent = max(uplink_free[index][slot], received)
            sent += has_output * stage.hand_off_size / worker.uplink
            downlink_free[index][slot], uplink_free[index][slot] = received, sent
            times[microbatch] = sent + worker.round_trip_seconds
    return max(
        max(free_times) + stage.upload_size / stage.workers[-1].uplink
        for stage, free_times in zip(stages, uplink_free, strict=True)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--evicted-fraction", type=float, default=0.1)
    options = parser.parse_args()
    config = load_config(preset=options.preset, overrides=options.set)
    stages = [
        create_stage_model(config, index, options.evicted_fraction)
        for index in range(config.model.stage_count)
    ]
    verifier_rate = config.local.verifier_mbit * MEGABIT * config.local.rate_scale / 8
    arguments = stages, config.training.microbatch_count, verifier_rate
    steps = [simulate_step(*arguments, random.Random(seed)) for seed in range(15)]
    bound = compute_bound(*arguments)
    queue_model = max(bound, statistics.median(steps))
    print(json.dumps({"bound": round(bound, 3), "queue_model": round(queue_model, 3)}))


if __name__ == "__main__":
    main()
