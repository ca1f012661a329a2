"""Projects a whole run from its roofline: the duration, the traffic and the limit. Pure."""

import math
from collections import Counter
from functools import partial

import msgspec
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.planning.roofline import Roofline, Scenario, compute_roofline
from stagewise.detection.auditor_count import count_usual_auditors, describe_collusion_risk
from stagewise.training.schedule import compute_delta_pass_count, compute_depth

DEFAULT_TFLOPS = 15.0
DEFAULT_HOSTILE_FRACTION = 0.1
LINK_DRAW_COUNT = 5
SECONDS_PER_DAY = 86_400
DAYS_PER_MONTH = 30


class Plan(msgspec.Struct, frozen=True):
    """The output of `stagewise plan --json`. Times are the run's own, also for a scale model."""

    worker_count: int
    verifier_count: int
    relay_count: int
    step_seconds: float
    """After the ramp of the steps in flight."""
    days: float
    token_count: int
    tokens_per_second: float
    limit: str
    """The key with the largest value in `limit_seconds`."""
    limit_seconds: dict[str, float]
    """For each resource, its time in one step."""
    sent_terabytes_per_month: dict[str, float]
    received_terabytes_per_month: dict[str, float]
    """By role, of one node."""
    collusion_risk: str
    volunteer_cost: str
    format_version: int = 1


def create_plan(config: RunConfig, scenario: Scenario) -> Plan:
    training, stage_count = config.training, config.model.stage_count
    worker_count, depth = config.local.workers_per_stage, training.max_steps_in_flight
    honest_count = round(worker_count * (1 - scenario.evicted_fraction))
    min_count = max(config.verification.min_worker_count, config.scheduling.min_worker_count)
    if worker_count < min_count or honest_count < config.verification.min_worker_count:
        raise DeploymentError(
            f"{stage_count} stages need at least {min_count * stage_count} workers to start, by "
            "scheduling.min_workers_per_stage and verification.min_live_workers, and "
            f"{config.verification.min_worker_count * stage_count} honest ones."
        )
    roofline = _select_median_roofline(config, scenario)
    step_seconds = roofline.compute_step_seconds(depth)
    step_counts = _count_steps(config)
    rooflines = {0: roofline} | {
        count: _select_median_roofline(config, scenario._replace(delta_pass_count=count))
        for count in {pass_count for _, pass_count in step_counts if pass_count}
    }
    total_seconds = sum(
        count * rooflines[pass_count].compute_step_seconds(step_depth)
        for (step_depth, pass_count), count in step_counts.items()
    )
    limits = roofline.busy_seconds | {"latency": roofline.latency_seconds / depth}
    limits["uplinks"] = max(limits["uplinks"], limits.pop("upload_budget"))
    step_token_count = training.microbatch_count * config.model.sequence_length
    traffic = roofline.traffic
    factor = _compute_monthly_factor(step_seconds)
    return Plan(
        worker_count=worker_count * stage_count,
        verifier_count=scenario.verifier_count,
        relay_count=scenario.relays_per_stage * stage_count,
        step_seconds=step_seconds,
        days=total_seconds / SECONDS_PER_DAY,
        token_count=training.step_count * step_token_count,
        tokens_per_second=step_token_count / step_seconds,
        limit=max(limits, key=limits.__getitem__),
        limit_seconds=dict(sorted(limits.items(), key=lambda item: -item[1])),
        sent_terabytes_per_month={key: factor * item[0] for key, item in traffic.items()},
        received_terabytes_per_month={key: factor * item[1] for key, item in traffic.items()},
        collusion_risk=describe_collusion_risk(config),
        volunteer_cost=describe_volunteer_cost(config, scenario),
    )


def describe_volunteer_cost(config: RunConfig, scenario: Scenario) -> str:
    """Return what the audits multiply, and the load of a mean worker of the busiest stage."""
    local, verification = config.local, config.verification
    local = replace(local, worker_gflops=local.worker_gflops or 1000 * DEFAULT_TFLOPS)
    roofline = _select_median_roofline(replace(config, local=local), scenario)
    step_seconds = roofline.compute_step_seconds(config.training.max_steps_in_flight)
    factor = _compute_monthly_factor(step_seconds)
    sent_bytes, received_bytes = roofline.traffic["worker"]
    auditor_count = count_usual_auditors(verification, local.workers_per_stage)
    return (
        f"Volunteers compute each microbatch {1 + verification.audit_fraction * auditor_count:g} "
        f"times. By estimate, a mean worker's device is busy for "
        f"{roofline.busy_seconds['devices'] / step_seconds:.0%} of the time, and it sends "
        f"{factor * sent_bytes:.3g} TB and receives {factor * received_bytes:.3g} TB a month."
    )


def _select_median_roofline(config: RunConfig, scenario: Scenario) -> Roofline:
    """Use the median of several draws of the workers' links."""
    seeds = range(config.training.seed, config.training.seed + LINK_DRAW_COUNT)
    depth = config.training.max_steps_in_flight
    rooflines = map(partial(compute_roofline, config, scenario), seeds)
    return sorted(rooflines, key=lambda item: item.compute_step_seconds(depth))[len(seeds) // 2]


def _compute_monthly_factor(step_seconds: float) -> float:
    """Return the factor from bytes a step to terabytes a month."""
    return DAYS_PER_MONTH * SECONDS_PER_DAY / step_seconds / 1e12


def _count_steps(config: RunConfig) -> Counter[tuple[int, int]]:
    """Return the number of steps, by depth and delta pass count. A long ramp is sampled."""
    training, counts = config.training, Counter[tuple[int, int]]()
    ramp_count = min(training.overlap_ramp_steps, training.step_count)
    stride = max(1, math.ceil(ramp_count / 10_000))
    for step in range(0, ramp_count, stride):
        key = compute_depth(training, step), compute_delta_pass_count(training, step)
        counts[key] += min(stride, ramp_count - step)
    counts[training.max_steps_in_flight, 0] += training.step_count - ramp_count
    return counts
