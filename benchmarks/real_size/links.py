"""The timing of home links, of the workers' devices, and of the stages that do not run.

Linux paces each worker's connection in both directions. A reply also waits for one round trip, and
for the passes that the verifier's scheduler expects. The trusted nodes' links stay unlimited.
"""

import asyncio
import itertools
import random
from collections.abc import Awaitable

from stagewise.config import ModelConfig, RunConfig
from stagewise.deployment.planning.roofline import Scenario, compute_roofline
from stagewise.model.layout import StageLayout
from stagewise.protocol import worker as messages
from stagewise.protocol.base import Message
from stagewise.transport.link import LinkProfile, draw_worker_link
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind
from stagewise.worker.costs import count_pass_flops

WHOLE_STAGE_COUNT = ModelConfig().stage_count


def compute_omitted_path_seconds(config: RunConfig) -> float:
    """Return the planned time of a microbatch's tasks in all stages but the measured one."""
    if not config.local.emulate_links:
        return 0.0
    stage_count = config.model.stage_count
    roofline = compute_roofline(config, Scenario(stage_count), config.training.seed)
    return roofline.path_seconds / stage_count * (WHOLE_STAGE_COUNT - 1)


def draw_link(config: RunConfig, worker_index: int) -> LinkProfile:
    return draw_worker_link(config.local, random.Random(f"{config.training.seed}/{worker_index}"))


def plan_step(config: RunConfig) -> dict:
    """Return what `stagewise plan` calculates if all stages of the pipeline have these links."""
    indices = itertools.cycle(range(config.local.workers_per_stage))
    scenario = Scenario(
        config.model.stage_count, draw_link=lambda *_: draw_link(config, next(indices))
    )
    roofline = compute_roofline(config, scenario, config.training.seed)
    omitted_seconds = roofline.path_seconds * (WHOLE_STAGE_COUNT / config.model.stage_count - 1)
    roofline = roofline._replace(latency_seconds=roofline.latency_seconds + omitted_seconds)
    return {
        "planned_seconds": round(
            roofline.compute_step_seconds(config.training.max_steps_in_flight), 2
        ),
        "planned_limits": {key: round(value, 1) for key, value in roofline.busy_seconds.items()},
    }


def count_passes(request: Message) -> int:
    kind, count = RequestKind.TRANSFER, 0
    match request:
        case messages.Forward():
            kind, count = RequestKind.FORWARD, len(request.microbatches)
        case messages.Backward() | messages.TakeOver() | messages.AddGradient():
            kind, count = RequestKind.BACKWARD, len(request.microbatches)
        case messages.Audit():
            kind = RequestKind.UPLOAD_AUDIT if request.upload_format else RequestKind.AUDIT
            count = len(request.operands.inputs)
        case messages.Upload():
            kind = RequestKind.UPLOAD
        case messages.WeightsDelta():
            kind = RequestKind.WEIGHTS
    return RequestCost(kind, microbatch_count=count).count_passes()


class WorkerTiming:
    """One worker's link and device. Rates are in bytes a second."""

    def __init__(self, config: RunConfig, layout: StageLayout, worker_index: int) -> None:
        link = draw_link(config, worker_index)
        self.uplink = round(link.uplink_bits_per_second / 8)
        self.downlink = round(link.downlink_bits_per_second / 8)
        self.pass_seconds = count_pass_flops(layout) / 1e9 / config.local.worker_gflops
        self._round_trip_seconds = link.round_trip_seconds
        self._idle_time = 0.0
        self._last_reply: asyncio.Task | None = None

    def delay_reply(self, request: Message, reply: Message | None) -> Awaitable[Message | None]:
        """Replies keep the order of their requests."""

        async def wait_for_device(previous: asyncio.Task | None, end_time: float) -> Message | None:
            if previous is not None:
                await previous
            await asyncio.sleep(end_time - loop.time())
            return reply

        loop = asyncio.get_running_loop()
        start_time = max(loop.time() + self._round_trip_seconds, self._idle_time)
        self._idle_time = start_time + count_passes(request) * self.pass_seconds
        self._last_reply = loop.create_task(wait_for_device(self._last_reply, self._idle_time))
        return self._last_reply
