"""Compute the time between commits that the links and the workers' devices of a preset allow.

    python benchmarks/goodput/roofline.py --set local.verifier_mbit=1000

Prints, in seconds of the 7B run and for the links that `stagewise local` draws from the seed:

- For each resource, its busy time in one step at the worst stage, under perfect balance.
  `uplinks` has the smallest uploads. The scheduler fills them up to `upload_budget` with more bits.
- `latency`: the duration of an attempt that competes with no other.
- `predicted_step`: a smooth maximum of these, fitted in journal/paced-requests.md.
"""

import argparse
import json
import math
import random
import statistics

from mixed_links import draw_mixed_link

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.deployment.run_file import load_config
from stagewise.detection.auditor_count import compute_auditor_count
from stagewise.detection.quorum import compute_quorum
from stagewise.launcher.topology import format_worker_name
from stagewise.model.layout import create_layout
from stagewise.protocol.worker import BACKWARD_PASS_COUNT, ENCODING_PASS_COUNT
from stagewise.transport.link import MEGABIT, draw_worker_link
from stagewise.verifier.scheduling.capacity import BUDGET_CODEC
from stagewise.worker.costs import count_pass_flops

UPDATE_LOG_BITS_PER_PARAMETER = 8.6
SMALLEST_CODEC = "int0.5"
SMOOTHING_EXPONENT = 2.5


class Stage:
    """The traffic of one stage in one step, in bits, and the links that carry it."""

    def __init__(self, config: RunConfig, index: int, options: argparse.Namespace) -> None:
        self._config, self._layout = config, create_layout(config.model, index)
        self._codecs = codecs = StageCodecs(self._layout, config.compression)
        draw_link = draw_mixed_link if options.mixed_links else draw_worker_link
        slots = range(round(config.local.workers_per_stage * (1 - options.evicted_fraction)))
        seeds = [f"{config.training.seed}/{format_worker_name(index, slot)}" for slot in slots]
        self._links = [draw_link(config.local, random.Random(seed)) for seed in seeds]
        self._links.sort(key=lambda link: -link.uplink_bits_per_second)
        self._active = self._links[: math.ceil(config.scheduling.participation * len(slots))]
        self.uplinks = [link.uplink_bits_per_second for link in self._active]
        self._operand_bits = 8 * (codecs.output_size + codecs.input_gradient_size)
        self._result_bits = options.compression_ratio * self._operand_bits
        self._pass_seconds = (
            count_pass_flops(self._layout) / 1e9 / (config.local.worker_gflops or 1e9)
        )

    def compute_uploaded_bits(self, codec: str) -> float:
        """Return the mean over the contributors."""
        share_size = self._config.training.microbatch_count / len(self._active)
        upload_bits = 8 * self._codecs.get_gradient_codec(codec).payload_size
        return share_size * self._result_bits + upload_bits

    def compute_bounds(self) -> dict[str, float]:
        config, worker_count = self._config, len(self._links)
        quorum = compute_quorum(worker_count, worker_count, config.verification)
        audit_count = compute_auditor_count(config.verification, quorum.size, worker_count - 1)
        audit_count *= config.verification.audit_fraction
        count, delta_bits = config.training.microbatch_count, 8 * self._codecs.replica.delta_size
        downloaded = (1 + audit_count) * count * self._operand_bits + worker_count * delta_bits
        log_bits = UPDATE_LOG_BITS_PER_PARAMETER * self._layout.parameter_count + delta_bits
        sent = downloaded + count * self._operand_bits + log_bits
        share_pass_count = count * BACKWARD_PASS_COUNT + len(self._active) * ENCODING_PASS_COUNT
        pass_count = count + (1 + audit_count) * share_pass_count
        return {
            "uplinks": self.compute_uploaded_bits(SMALLEST_CODEC) / statistics.mean(self.uplinks),
            "downlinks": downloaded / sum(link.downlink_bits_per_second for link in self._links),
            "devices": (pass_count / worker_count + ENCODING_PASS_COUNT) * self._pass_seconds,
            "verifier_link": sent / config.local.verifier_mbit / MEGABIT / config.local.rate_scale,
        }

    def compute_path_seconds(self) -> float:
        """Return the mean time of a microbatch's two tasks, without queues."""
        return (1 + BACKWARD_PASS_COUNT) * self._pass_seconds + statistics.mean(
            2 * link.round_trip_seconds
            + self._operand_bits / link.downlink_bits_per_second
            + self._result_bits / link.uplink_bits_per_second
            for link in self._active
        )


def predict_step(config: RunConfig, options: argparse.Namespace) -> dict[str, float]:
    stages = [Stage(config, index, options) for index in range(config.model.stage_count)]
    by_stage = [stage.compute_bounds() for stage in stages]
    times = {name: max(bounds[name] for bounds in by_stage) for name in by_stage[0]}
    uplink = statistics.median(uplink for stage in stages for uplink in stage.uplinks)
    times["upload_budget"] = stages[len(stages) // 2].compute_uploaded_bits(BUDGET_CODEC) / uplink
    busy_seconds = max(times.values())
    times["latency"] = (
        sum(stage.compute_path_seconds() for stage in stages)
        + busy_seconds
        + options.prepare_seconds * config.local.delay_scale
    )
    limits = busy_seconds, times["latency"] / config.training.max_steps_in_flight
    total = sum(seconds**SMOOTHING_EXPONENT for seconds in limits)
    return times | {"predicted_step": total ** (1 / SMOOTHING_EXPONENT)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], help="overrides a setting of `home`")
    parser.add_argument("--evicted-fraction", type=float, default=0.1)
    parser.add_argument(
        "--compression-ratio", type=float, default=0.62, help="the relative size of a result"
    )
    parser.add_argument("--prepare-seconds", type=float, default=3.8, help="of the 7B run")
    parser.add_argument("--mixed-links", action="store_true", help="see mixed_links.py")
    options = parser.parse_args()
    config = load_config(preset="home", overrides=options.set)
    times, scale = predict_step(config, options), config.local.delay_scale
    print(json.dumps({name: round(seconds / scale, 1) for name, seconds in times.items()}))


if __name__ == "__main__":
    main()
