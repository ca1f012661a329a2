"""The time between commits that the links and the devices allow, and each role's traffic. Pure.

Each resource has a busy time in one step, at the worst stage and under perfect balance. The step is
a smooth maximum of those and of an attempt's latency. journal/planning.md compares it with runs.
Sizes are estimates, because importing the codecs compiles their kernels.
"""

import math
import random
import statistics
from collections.abc import Callable, Sequence
from typing import NamedTuple

from stagewise.config import LocalConfig, RunConfig
from stagewise.detection.auditor_count import count_usual_auditors
from stagewise.model.layout import create_layout
from stagewise.protocol.rate import compute_mean_uplink
from stagewise.protocol.worker import BACKWARD_PASS_COUNT, ENCODING_PASS_COUNT
from stagewise.storage.footprint import (
    FLOAT32_BYTES,
    MIN_LARGE_REPLICA_BYTES,
    estimate_stage_sizes,
    estimate_upload_bytes,
)
from stagewise.transport.link import MEGABIT, LinkProfile, draw_worker_link
from stagewise.verifier.scheduling.budget import BUDGET_BITS, MAX_BUDGET_RATIO
from stagewise.worker.costs import count_pass_flops

SMALLEST_CODEC = "int0.5"
TOKEN_BYTES = 4
SMOOTHING_EXPONENT = 2.5
"""Fitted in journal/paced-requests.md."""
RESULT_SIZE_RATIOS = {"int6": 0.6, "int8": 0.73}
"""Of a compressed result to an operand, for a new model. See docs/compression.md."""
OPTIMIZER_PARAMETERS_PER_SECOND = 95e6
PROCESS_BYTES_PER_SECOND = 1700e6
"""Both are of one 7B verifier on cores with AVX-512: its sum and optimizer, and what it sends
plus what it receives. See docs/performance.md. A scale model does not slow them down."""

DrawLink = Callable[[LocalConfig, random.Random], LinkProfile]


class Traffic(NamedTuple):
    """The bytes of one node in one step."""

    sent_bytes: float
    received_bytes: float


class Scenario(NamedTuple):
    """What the run file does not say."""

    verifier_count: int
    relays_per_stage: int = 0
    evicted_fraction: float = 0.0
    optimizer_seconds: float | None = None
    """Of a middle stage. Default: from `OPTIMIZER_PARAMETERS_PER_SECOND`."""
    process_bytes_per_second: float = PROCESS_BYTES_PER_SECOND
    draw_link: DrawLink = draw_worker_link
    delta_pass_count: int = 0
    """Positive during the ramp of the steps in flight, whose deltas and logs are larger."""


class Roofline(NamedTuple):
    """The limits of one step, in seconds."""

    busy_seconds: dict[str, float]
    latency_seconds: float
    """The duration of an attempt that competes with no other."""
    path_seconds: float
    """Of that, the time of one microbatch's tasks in all stages."""
    traffic: dict[str, Traffic]
    """By role: the busiest trusted node, and the mean worker of the busiest stage."""

    def compute_step_seconds(self, depth: int) -> float:
        """`depth` is the number of steps in flight."""
        limits = max(self.busy_seconds.values()), self.latency_seconds / depth
        return sum(seconds**SMOOTHING_EXPONENT for seconds in limits) ** (1 / SMOOTHING_EXPONENT)


class _Stage:
    """The bytes of one stage in one step, and the links that carry them."""

    def __init__(self, config: RunConfig, scenario: Scenario, index: int, seed: int) -> None:
        self._config, self._scenario = config, scenario
        self.layout = layout = create_layout(config.model, index)
        self._sizes = estimate_stage_sizes(config, index, scenario.delta_pass_count)
        count = max(1, round(config.local.workers_per_stage * (1 - scenario.evicted_fraction)))
        # `stagewise local` draws the same links for `training.seed`.
        generators = (random.Random(f"{seed}/worker-{index}-{slot}") for slot in range(count))
        self._links = [scenario.draw_link(config.local, generator) for generator in generators]
        self._links.sort(key=lambda link: -link.uplink_bits_per_second)
        self._microbatch_count = config.training.microbatch_count
        active_count = math.ceil(config.scheduling.participation * count)
        self._active = self._links[: min(active_count, self._microbatch_count)]
        self.uplinks = [link.uplink_bits_per_second / 8 for link in self._active]
        self._operand_bytes = self._sizes.hand_offs * (1 - (layout.is_first + layout.is_last) / 2)
        ratio = RESULT_SIZE_RATIOS.get(config.compression.hand_off, 1.0)
        self._result_bytes = ratio * self._operand_bytes
        auditor_count = count_usual_auditors(config.verification, count)
        self._copy_count = 1 + config.verification.audit_fraction * auditor_count
        """The workers that compute each microbatch."""
        self._pass_seconds = count_pass_flops(layout) / 1e9 / (config.local.worker_gflops or 1e9)

    def compute_contributor_bytes(self, auto_bytes: float) -> float:
        """Return the results of a mean share, and one upload."""
        return self._result_bytes / len(self._active) + self._compute_upload_bytes(auto_bytes)

    def compute_worker_seconds(self) -> dict[str, float]:
        count, worker_count = self._microbatch_count, len(self._links)
        share_pass_count = count * BACKWARD_PASS_COUNT + len(self._active) * ENCODING_PASS_COUNT
        pass_count = count + self._copy_count * share_pass_count
        downlink = sum(link.downlink_bits_per_second for link in self._links) / 8
        uplink = statistics.mean(self.uplinks)
        return {
            "uplinks": self.compute_contributor_bytes(0) / uplink,
            "downlinks": self._compute_download_bytes() / downlink,
            "devices": (pass_count / worker_count + ENCODING_PASS_COUNT) * self._pass_seconds,
        }

    def compute_path_seconds(self) -> float:
        """Return the mean time of a microbatch's two tasks, without queues."""
        return (1 + BACKWARD_PASS_COUNT) * self._pass_seconds + statistics.mean(
            2 * link.round_trip_seconds
            + 8 * self._operand_bytes / self._microbatch_count / link.downlink_bits_per_second
            + 8 * self._result_bytes / self._microbatch_count / link.uplink_bits_per_second
            for link in self._active
        )

    def compute_traffic(self, typical_uplink: float, budget_bytes: float) -> dict[str, Traffic]:
        """Contributors with a mean of `typical_uplink` upload `budget_bytes`, and faster more."""
        sizes, model, relay_count = self._sizes, self.layout.model, self._scenario.relays_per_stage
        smallest, largest = self._compute_upload_bytes(0), sizes.upload
        ratio = min(compute_mean_uplink(self.uplinks) / typical_uplink, MAX_BUDGET_RATIO)
        uploads = len(self.uplinks) * min(max(ratio * budget_bytes, smallest), largest)
        stored = sizes.update + sizes.snapshot / self._config.storage.snapshot_interval_steps
        count = len(self._links)
        worker = Traffic(
            (self._result_bytes + uploads) / count, self._compute_download_bytes() / count
        )
        state = Traffic((relay_count or count) * sizes.delta + stored, uploads + stored)
        hand_offs = Traffic(
            (self._copy_count + 1) * self._operand_bytes, self._operand_bytes + self._result_bytes
        )
        if not relay_count:
            return {"verifier": _add_traffic([state, hand_offs]), "worker": worker}
        # An end stage's relays need its embedding or its head, and pass the parts to each other.
        table = FLOAT32_BYTES * model.vocabulary_size * model.hidden_size
        table //= 1 if table < MIN_LARGE_REPLICA_BYTES else 2
        table *= self.layout.is_first + self.layout.is_last
        relay = Traffic(
            (hand_offs.sent_bytes + count * sizes.delta + (relay_count - 1) * table) / relay_count,
            hand_offs.received_bytes / relay_count + sizes.delta + table,
        )
        verifier = _add_traffic([state, Traffic(table, 0)])
        return {"verifier": verifier, "relay": relay, "worker": worker}

    def _compute_upload_bytes(self, auto_bytes: float) -> float:
        if (codec := self._config.compression.weight_gradient) != "auto":
            return estimate_upload_bytes(codec, self.layout)
        return max(auto_bytes, estimate_upload_bytes(SMALLEST_CODEC, self.layout))

    def _compute_download_bytes(self) -> float:
        return self._copy_count * self._operand_bytes + len(self._links) * self._sizes.delta


def compute_roofline(config: RunConfig, scenario: Scenario, seed: int) -> Roofline:
    """`seed` draws the workers' links from `config.local`."""
    local, verifier_count = config.local, scenario.verifier_count
    stages = [_Stage(config, scenario, index, seed) for index in range(config.model.stage_count)]
    middle, by_stage = stages[len(stages) // 2], [item.compute_worker_seconds() for item in stages]
    busy = {name: max(seconds[name] for seconds in by_stage) for name in by_stage[0]}
    uplink = compute_mean_uplink([uplink for stage in stages for uplink in stage.uplinks])
    budget_bytes = BUDGET_BITS / 8 * middle.layout.parameter_count
    # `uplinks` has the smallest uploads. The scheduler fills them with more bits, up to this time.
    busy["upload_budget"] = middle.compute_contributor_bytes(budget_bytes) / uplink

    nodes = [stage.compute_traffic(uplink, budget_bytes) for stage in stages]
    for index in range(min(verifier_count, len(stages))):
        hosted = [item["verifier"] for item in nodes[index::verifier_count]]
        nodes[index]["verifier"] = _add_traffic(hosted)
    traffic = {
        role: Traffic(*map(max, zip(*(item[role] for item in nodes), strict=True)))
        for role in nodes[0]
    }
    for role in [role for role in traffic if role != "worker"]:
        rate = local.verifier_mbit * MEGABIT * local.rate_scale / 8
        busy[f"{role}_link"] = max(traffic[role]) / rate
        size = max(sum(item[role]) for item in nodes)
        busy[f"{role}_process"] = size / scenario.process_bytes_per_second

    optimizer_seconds = scenario.optimizer_seconds
    if optimizer_seconds is None:
        optimizer_seconds = middle.layout.parameter_count / OPTIMIZER_PARAMETERS_PER_SECOND
    ratio = max(stage.layout.parameter_count for stage in stages) / middle.layout.parameter_count
    prepare_seconds = ratio * optimizer_seconds * math.ceil(len(stages) / verifier_count)
    path_seconds = sum(stage.compute_path_seconds() for stage in stages)
    latency = path_seconds + max(busy.values()) + prepare_seconds
    token_count = config.training.microbatch_count * config.model.sequence_length
    traffic = {"coordinator": Traffic(2 * TOKEN_BYTES * token_count, 0), **traffic}
    return Roofline(busy | {"optimizer": prepare_seconds}, latency, path_seconds, traffic)


def _add_traffic(parts: Sequence[Traffic]) -> Traffic:
    return Traffic(*map(sum, zip(*parts, strict=True)))
