"""Compute what the links of a preset allow for one step, with computers that take no time.

    python benchmarks/roofline.py --preset home --set local.verifier_mbit=1000

Prints two figures for the links that `stagewise local` draws from the seed:

- `bound`: no schedule with these codecs and this participation is faster. It adds the latency of
  the best possible path, the time for the busiest link to carry a step's hand-offs, and one upload.
- `queue_model`: this scheduler, with queueing on the workers' and the verifiers' links.
"""

import argparse
import heapq
import json
import math
import random
import statistics
from dataclasses import dataclass

from mixed_links import draw_mixed_link
from stagewise.verifier.pool import WorkerPool
from stagewise.verifier.routing import Router

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.deployment.run_file import load_config
from stagewise.launcher.topology import MEGABIT, draw_worker_link, format_worker_name
from stagewise.model.layout import create_layout

UPDATE_LOG_BYTES_PER_PARAMETER = 2
STEP_COUNT = 20
WARMUP_STEP_COUNT = 5


@dataclass(frozen=True)
class Worker:
    """What a verifier measures of a worker, and its true link. Rates are in bytes per second."""

    uplink: float
    downlink: float
    round_trip_seconds: float
    latency_seconds: float
    delta_seconds: float
    overhead_seconds: float = 0.0


class StageModel:
    """The links of one stage. Time 0 is the end of the optimizer step, when the deltas leave."""

    def __init__(self, config: RunConfig, stage_index: int, options: argparse.Namespace) -> None:
        layout = create_layout(config.model, stage_index)
        codecs = StageCodecs(layout, config.compression)
        pool = WorkerPool(config, codecs)
        self.verifier_rate = config.local.verifier_mbit * MEGABIT * config.local.rate_scale / 8
        self.input_size, self.delta_size = codecs.hand_off_size, codecs.replica.delta_size
        self.upload_sizes, self.capacity = pool.upload_sizes, pool.capacity
        self.capacity.compression_ratio = options.compression_ratio if codecs.residual else 1.0
        self.result_size = self.capacity.compression_ratio * self.input_size
        self._draw_link = draw_mixed_link if options.mixed_links else draw_worker_link
        slots = range(round(config.local.workers_per_stage * (1 - options.evicted_fraction)))
        workers = [self._draw_worker(config, format_worker_name(stage_index, s)) for s in slots]
        workers.sort(key=lambda worker: -worker.uplink)
        self.workers = workers[: math.ceil(config.scheduling.participation * len(slots))]
        self.capacity.set_upload_budget(self.workers, free_seconds=0.0)
        log_size = UPDATE_LOG_BYTES_PER_PARAMETER * layout.parameter_count + self.delta_size
        self.prepare_seconds = (len(self.workers) * self.delta_size + log_size) / self.verifier_rate
        self._chunk_count = options.chunks

    def begin_step(self, generator: random.Random) -> None:
        capacities = self.capacity.compute_capacities(dict(enumerate(self.workers)))
        self._router, self._route = Router(capacities, generator), {}
        self._verifier_free_time = self.prepare_seconds
        self._downlink_free_times = [worker.delta_seconds for worker in self.workers]
        self._uplink_free_times = [0.0] * len(self.workers)

    def run_task(
        self, microbatch: int, arrival: tuple[float, float], has_input: bool, has_result: bool
    ) -> tuple[float, float]:
        """Map the arrival times of the input's first and last chunk to those of the result's."""
        if microbatch not in self._route:
            self._route[microbatch] = self._router.draw_worker()
        slot = self._route[microbatch]
        worker = self.workers[slot]
        # The verifier sends the input to the worker, and later the result to its neighbour.
        send_seconds = (has_input + has_result) * self.input_size / self.verifier_rate
        start_time = max(self._verifier_free_time, arrival[0])
        self._verifier_free_time = start_time + send_seconds
        download_seconds = has_input * self.input_size / worker.downlink
        self._downlink_free_times[slot] = received_time = max(
            max(self._downlink_free_times[slot], start_time) + download_seconds,
            arrival[1] + download_seconds / self._chunk_count,
        )
        upload_seconds = has_result * self.result_size / worker.uplink
        upload_time = max(self._uplink_free_times[slot], received_time)
        self._uplink_free_times[slot] = upload_time + upload_seconds
        first_time = upload_time + worker.round_trip_seconds + upload_seconds / self._chunk_count
        return first_time, upload_time + worker.round_trip_seconds + upload_seconds

    def compute_upload_end_time(self, flow_end_time: float) -> float:
        end_times, total_size = [], 0
        for worker, free_time in zip(self.workers, self._uplink_free_times, strict=True):
            size = self.upload_sizes[self.capacity.choose_gradient_codec(worker, is_early=True)]
            is_slow = self.capacity.compute_upload_delay(worker) > 0
            end_times.append((free_time if is_slow else flow_end_time) + size / worker.uplink)
            total_size += size
        return max(*end_times, flow_end_time + total_size / self.verifier_rate)

    def _draw_worker(self, config: RunConfig, name: str) -> Worker:
        link = self._draw_link(config.local, random.Random(f"{config.training.seed}/{name}"))
        uplink, downlink = link.uplink_bits_per_second / 8, link.downlink_bits_per_second / 8
        latency_seconds = link.round_trip_seconds + self.input_size / downlink
        return Worker(
            uplink, downlink, link.round_trip_seconds, latency_seconds, self.delta_size / downlink
        )


def compute_bound(stages: list[StageModel], microbatch_count: int) -> float:
    first = stages[0]
    download = min(worker.delta_seconds for worker in first.workers)
    path = sum(
        2 * min(stage.result_size / w.uplink + w.latency_seconds for w in stage.workers)
        for stage in stages[1:-1]
    )
    hand_offs = max(
        2 * microbatch_count * stage.result_size / sum(worker.uplink for worker in stage.workers)
        for stage in stages[1:-1]
    )
    upload = min(first.upload_sizes.values()) / first.workers[-1].uplink
    verifier = 4 * microbatch_count * first.input_size / first.verifier_rate + first.prepare_seconds
    return max(download + max(path, hand_offs) + upload, verifier)


def simulate_step(
    stages: list[StageModel], microbatch_count: int, generator: random.Random
) -> float:
    commit_time = max(stage.prepare_seconds for stage in stages)
    path = [*stages, *reversed(stages)]
    for stage in stages:
        stage.begin_step(generator)
    # Both passes share the links, so tasks run in the order of their arrival.
    events = [((commit_time, commit_time), 0, index) for index in range(microbatch_count)]
    first_arrival_times: dict[StageModel, float] = {}
    flow_end_times = dict.fromkeys(stages, 0.0)
    while events:
        arrival, hop_index, microbatch = heapq.heappop(events)
        stage = path[hop_index]
        first_arrival_times.setdefault(stage, arrival[0])
        has_input = hop_index not in (0, len(stages))
        has_result = hop_index not in (len(stages) - 1, len(path) - 1)
        arrival = stage.run_task(microbatch, arrival, has_input, has_result)
        flow_end_times[stage] = max(flow_end_times[stage], arrival[1])
        if hop_index + 1 < len(path):
            heapq.heappush(events, (arrival, hop_index + 1, microbatch))
    step_seconds = max(stage.compute_upload_end_time(end) for stage, end in flow_end_times.items())
    for stage, end_time in flow_end_times.items():
        stage.capacity.lead_times.append(first_arrival_times[stage])
        stage.capacity.spare_times.append(flow_end_times[stages[0]] - end_time)
    return step_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--evicted-fraction", type=float, default=0.1)
    parser.add_argument(
        "--compression-ratio", type=float, default=0.65, help="the relative size of a result"
    )
    parser.add_argument(
        "--chunks", type=int, default=1, help="model hand-offs that stream in this many chunks"
    )
    parser.add_argument("--mixed-links", action="store_true", help="see mixed_links.py")
    options = parser.parse_args()
    config = load_config(preset=options.preset, overrides=options.set)
    stages = [StageModel(config, index, options) for index in range(config.model.stage_count)]
    microbatch_count, generator = config.training.microbatch_count, random.Random(0)
    steps = [simulate_step(stages, microbatch_count, generator) for _ in range(STEP_COUNT)]
    bound = compute_bound(stages, microbatch_count)
    queue_model = max(bound, statistics.median(steps[WARMUP_STEP_COUNT:]))
    print(json.dumps({"bound": round(bound, 3), "queue_model": round(queue_model, 3)}))


if __name__ == "__main__":
    main()
