"""Compute the time between commits that the links and the workers' devices of a preset allow.

    python benchmarks/goodput/roofline.py --preset home --set local.verifier_mbit=1000

Prints two figures for the links that `stagewise local` draws from the seed:

- `bound`: the throughput of the busiest resource, with perfect balance and any number of steps in
  flight. No schedule with these codecs and this participation is faster.
- `queue_model`: this scheduler, with queues at every link and device. Verifiers compute instantly.

Auditors download a share's operands while its upload is in transit, and return digests.
"""

import argparse
import asyncio
import collections
import json
import math
import random
import statistics

from mixed_links import draw_mixed_link

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.deployment.run_file import load_config
from stagewise.detection.auditor_count import compute_auditor_count
from stagewise.detection.detector import StageDetector
from stagewise.detection.quorum import compute_quorum
from stagewise.launcher.topology import MEGABIT, draw_worker_link, format_worker_name
from stagewise.model.layout import create_layout
from stagewise.testing.simulator.world import World
from stagewise.transport.link import LinkProfile
from stagewise.verifier.audits.draw import (
    MIN_AUDIT_SECONDS,
    RESERVE_WEIGHT,
    SLOWNESS_EXPONENT,
    compute_max_weight,
)
from stagewise.verifier.scheduling.link import BULK_WINDOW
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.routing import Router
from stagewise.verifier.scheduling.selection import ROTATION_FRACTION
from stagewise.verifier.scheduling.timing import MIN_SLICE_SECONDS
from stagewise.verifier.tasks import MAX_BULK_TOKEN_COUNT
from stagewise.worker import costs

UPDATE_LOG_BYTES_PER_PARAMETER = 1.07
STEP_COUNT, WARMUP_STEP_COUNT = 64, 12
SPACING_FRACTION = 0.8
AUDIT_PASS_COUNT = 3


class Queue:
    """A resource that serves its requests in order."""

    def __init__(self) -> None:
        self.free_time = 0.0

    def serve(self, arrival_time: float, seconds: float) -> float:
        self.free_time = max(self.free_time, arrival_time) + seconds
        return self.free_time


class Worker:
    """A downlink, a device and an uplink in series, and what a verifier measures of them."""

    def __init__(self, stage: "Stage", link: LinkProfile) -> None:
        self.uplink = link.uplink_bits_per_second / 8
        self.downlink = link.downlink_bits_per_second / 8
        self.latency_seconds = (
            link.round_trip_seconds + stage.hand_off_size / self.downlink + stage.pass_seconds
        )
        self.hand_off_seconds = 0.0
        self.last_admitted_attempt = -1
        self.delta_download = None
        self._stage, self._round_trip_seconds = stage, link.round_trip_seconds
        self._queues = Queue(), Queue(), Queue()
        self._slice_seconds = max(MIN_SLICE_SECONDS, self.latency_seconds)
        self._audit_window = asyncio.Semaphore(BULK_WINDOW)
        self._queued_audit_count = 0

    async def call(self, request_size: float, pass_count: float, reply_size: float) -> None:
        durations = (
            request_size / self.downlink,
            pass_count * self._stage.pass_seconds,
            reply_size / self.uplink,
        )
        now = asyncio.get_running_loop().time()
        time = self._stage.link.serve(now, request_size / self._stage.rate)
        for queue, seconds in zip(self._queues, durations, strict=True):
            time = queue.serve(time, seconds)
        await asyncio.sleep(time + self._round_trip_seconds - now)

    def predict_audit_seconds(self, microbatch_count: int) -> float:
        total_count = self._queued_audit_count + microbatch_count
        return MIN_AUDIT_SECONDS + total_count * self._stage.operand_size / self.downlink

    def start_audit(self, microbatch_count: int) -> asyncio.Future:
        """Queue the requests of one share. All audits of a worker have one `BULK_WINDOW`."""
        stage = self._stage
        batch_size = int(self._slice_seconds * self.downlink / (2 * stage.hand_off_size))
        batch_size = max(1, min(batch_size, stage.max_audit_batch_size))

        async def send_batch(remaining_count: int) -> None:
            count = min(batch_size, remaining_count)
            pass_count = AUDIT_PASS_COUNT * count
            pass_count += costs.ENCODING_PASS_COUNT * (count == remaining_count)
            async with self._audit_window:
                await self.call(count * stage.operand_size, pass_count, 0)
            self._queued_audit_count -= count

        self._queued_audit_count += microbatch_count
        return asyncio.gather(*map(send_batch, range(microbatch_count, 0, -batch_size)))

    async def call_in_slices(self, request_size: float, pass_count: float, reply_size: float):
        seconds = request_size / self.downlink + reply_size / self.uplink
        count = math.ceil(seconds / self._slice_seconds)
        slices = iter(range(count))

        async def send_slices() -> None:
            for _ in slices:
                await self.call(request_size / count, pass_count / count, reply_size / count)

        await asyncio.gather(*(send_slices() for _ in range(BULK_WINDOW)))


class Stage:
    """One verifier's link and its workers."""

    def __init__(self, config: RunConfig, index: int, options: argparse.Namespace) -> None:
        layout, local = create_layout(config.model, index), config.local
        codecs = StageCodecs(layout, config.compression)
        pool = WorkerPool(config, codecs, StageDetector(layout, config, b"", None))
        self.link, self.rate = Queue(), local.verifier_mbit * MEGABIT * local.rate_scale / 8
        self.hand_off_size, self.delta_size = codecs.hand_off_size, codecs.replica.delta_size
        self.operand_size = (2 - layout.is_first - layout.is_last) * self.hand_off_size
        self.max_audit_batch_size = MAX_BULK_TOKEN_COUNT // config.model.sequence_length
        self.log_size = UPDATE_LOG_BYTES_PER_PARAMETER * layout.parameter_count + self.delta_size
        self.pass_seconds = costs.count_pass_flops(layout) / (1e9 * (local.worker_gflops or 1e9))
        self.upload_sizes, self.capacity = pool.upload_sizes, pool.capacity
        self.capacity.compression_ratio = options.compression_ratio if codecs.residual else 1.0
        self.capacity.depth = config.training.max_steps_in_flight
        self.result_size = self.capacity.compression_ratio * self.hand_off_size
        draw_link = draw_mixed_link if options.mixed_links else draw_worker_link
        slots = range(round(local.workers_per_stage * (1 - options.evicted_fraction)))
        seeds = [f"{config.training.seed}/{format_worker_name(index, slot)}" for slot in slots]
        self.workers = [Worker(self, draw_link(local, random.Random(seed))) for seed in seeds]
        self.workers.sort(key=lambda worker: -worker.uplink)
        self.active_count = math.ceil(config.scheduling.participation * len(slots))
        self._audit_fraction = config.verification.audit_fraction
        quorum = compute_quorum(len(slots), len(slots), config.verification)
        self.auditor_count = compute_auditor_count(config.verification, quorum.size, len(slots) - 1)
        self._generator = random.Random(index)

    def draw_route(self, number: int, microbatch_count: int) -> list[Worker]:
        count = self.active_count
        margin = round(ROTATION_FRACTION * count) * (self.capacity.depth > 1)
        alternating = self.workers[count - margin : count + margin]
        alternating.sort(key=lambda worker: worker.last_admitted_attempt)
        active = [*self.workers[: count - margin], *alternating[:margin]]
        for worker in active:
            worker.last_admitted_attempt = number
        self.capacity.set_upload_budget(active, free_seconds=0.0)
        router = Router(self.capacity.compute_capacities(dict(enumerate(active))), self._generator)
        return [active[router.draw_worker()] for _ in range(microbatch_count)]

    async def collect_uploads(self, route: list[Worker]) -> None:
        shares = collections.Counter(route)

        async def collect_share(worker: Worker, size: int) -> None:
            await worker.call(0, costs.ENCODING_PASS_COUNT, 0)
            codec = self.capacity.choose_gradient_codec(worker, is_early=True)
            await asyncio.gather(
                worker.call_in_slices(0, 0, self.upload_sizes[codec]),
                *(auditor.start_audit(size) for auditor in draw_auditors(worker, size)),
            )

        def draw_auditors(claimant: Worker, microbatch_count: int) -> list[Worker]:
            if self._generator.random() >= self._audit_fraction:
                return []
            peers = [item for item in self.workers if item is not claimant]
            seconds = {item: item.predict_audit_seconds(microbatch_count) for item in peers}
            median = statistics.median(seconds.values())
            weights = {
                item: min(1, median / seconds[item]) ** SLOWNESS_EXPONENT
                * (1 if item in shares else RESERVE_WEIGHT)
                for item in peers
            }
            limit = compute_max_weight(list(weights.values()))
            peers.sort(key=lambda item: self._generator.expovariate(min(weights[item], limit)))
            return peers[: self.auditor_count]

        await asyncio.gather(*(collect_share(*item) for item in shares.items()))

    async def send_bytes(self, size: float) -> None:
        now = asyncio.get_running_loop().time()
        await asyncio.sleep(self.link.serve(now, size / self.rate) - now)


def compute_bound(stage: Stage, config: RunConfig) -> float:
    count, active = config.training.microbatch_count, stage.workers[: stage.active_count]
    uploaded = 2 * count * stage.result_size + len(active) * min(stage.upload_sizes.values())
    audit_count = config.verification.audit_fraction * stage.auditor_count
    sent = (4 + 2 * audit_count) * count * stage.hand_off_size
    sent += len(stage.workers) * stage.delta_size + stage.log_size
    return max(uploaded / sum(worker.uplink for worker in active), sent / stage.rate)


async def run_attempt(stages: list[Stage], number: int, microbatch_count: int) -> float:
    """Run the flow, the uploads and the audits. Return the seconds of the flow."""
    loop, path = asyncio.get_running_loop(), [*stages, *reversed(stages)]
    start_time = loop.time()
    routes = {stage: stage.draw_route(number, microbatch_count) for stage in stages}
    downloads = {worker: worker.delta_download for stage in stages for worker in stage.workers}
    draws = {stage: iter(route) for stage, route in routes.items()}
    counts, end_times = collections.Counter(), {}

    async def run_microbatch() -> None:
        workers = {}
        for hop, stage in enumerate(path):
            if not counts[stage]:
                stage.capacity.lead_times.append(loop.time() - start_time)
            worker = workers[stage] = workers.get(stage) or next(draws[stage])
            if downloads[worker] is not None:
                await downloads[worker]
            has_input = hop not in (0, len(stages))
            has_result = hop not in (len(stages) - 1, len(path) - 1)
            pass_count = 1 if hop < len(stages) else costs.BACKWARD_PASS_COUNT
            await worker.call(
                has_input * stage.hand_off_size, pass_count, has_result * stage.result_size
            )
            await stage.send_bytes(has_result * stage.hand_off_size)
            counts[stage] += 1
            if counts[stage] == 2 * microbatch_count:
                end_times[stage] = loop.time()
                group.create_task(stage.collect_uploads(routes[stage]))

    async with asyncio.TaskGroup() as group:
        for _ in range(microbatch_count):
            group.create_task(run_microbatch())
    for stage, end_time in end_times.items():
        stage.capacity.spare_times.append(end_times[stages[0]] - end_time)
    return end_times[stages[0]] - start_time


async def simulate_steps(stages: list[Stage], config: RunConfig) -> dict[str, float]:
    loop, depth = asyncio.get_running_loop(), config.training.max_steps_in_flight
    commit_times, flows, durations, steps = [], [], [], []

    async def run_step(number: int) -> None:
        start_time = loop.time()
        flows.append(await run_attempt(stages, number, config.training.microbatch_count))
        if number:
            await steps[number - 1]
        for _ in range(32):
            await asyncio.gather(*(stage.send_bytes(stage.log_size / 32) for stage in stages))
        commit_times.append(loop.time())
        durations.append(loop.time() - start_time)
        for stage in stages:
            for worker in stage.workers:
                download = worker.call_in_slices(stage.delta_size, costs.ENCODING_PASS_COUNT, 0)
                worker.delta_download = group.create_task(download)

    async with asyncio.TaskGroup() as group:
        for number in range(STEP_COUNT):
            if number >= depth:
                await steps[number - depth]
            steps.append(group.create_task(run_step(number)))
            await asyncio.sleep(SPACING_FRACTION * min(durations[-9:], default=0) / depth)
    measured = commit_times[WARMUP_STEP_COUNT - 1 : -depth]
    return {
        "queue_model": (measured[-1] - measured[0]) / (len(measured) - 1),
        "flow_seconds": statistics.median(flows[WARMUP_STEP_COUNT:]),
        "attempt_seconds": statistics.median(durations[WARMUP_STEP_COUNT:]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--evicted-fraction", type=float, default=0.1)
    parser.add_argument(
        "--compression-ratio", type=float, default=0.83, help="the relative size of a result"
    )
    parser.add_argument("--mixed-links", action="store_true", help="see mixed_links.py")
    options = parser.parse_args()
    config = load_config(preset=options.preset, overrides=options.set)
    stages = [Stage(config, index, options) for index in range(config.model.stage_count)]
    active = [worker for stage in stages for worker in stage.workers[: stage.active_count]]
    for stage in stages:
        stage.capacity.typical_uplink = statistics.median(worker.uplink for worker in active)
    result = {"bound": max(compute_bound(stage, config) for stage in stages[1:-1])}
    result |= World(0).loop.run_simulation(simulate_steps(stages, config))
    print(json.dumps({name: round(value, 3) for name, value in result.items()}))


if __name__ == "__main__":
    main()
