"""Prometheus metrics, computed from the run's status at each scrape.

No label holds a worker's ID or name, so the number of series depends only on the stage count.
"""

import collections
import typing
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from stagewise.protocol.status import RunState, RunStatus, WorkerState


def render_metrics(status: RunStatus | None, dropped_event_counts: Mapping[str, int]) -> bytes:
    """Returns the text exposition format. `status` is None on a standby coordinator."""
    dropped = _create_family(
        CounterMetricFamily,
        "dropped_events",
        "Events that a monitoring output lost.",
        ["output"],
        {(name,): count for name, count in dropped_event_counts.items()},
    )
    is_leader = status is not None and status.is_current
    metrics = [_create_gauge("leader", "1 if this coordinator leads.", is_leader), dropped]
    if status is not None:
        if is_leader:  # Another coordinator's ledger can be empty, so its counters would fall.
            metrics += _collect_counters(status)
        metrics += [*_collect_run(status), *_collect_stages(status), *_collect_last_step(status)]
        metrics += [*_collect_validation(status), *_collect_usage(status)]
    return generate_latest(_FixedCollector(metrics))


@dataclass
class _FixedCollector:
    metrics: list[Metric]

    def collect(self) -> list[Metric]:
        return self.metrics


def _collect_run(status: RunStatus) -> Iterator[Metric]:
    states = {(state,): state == status.state for state in typing.get_args(RunState)}
    yield _create_family(
        GaugeMetricFamily, "run_state", "1 for the run's state.", ["state"], states
    )
    yield _create_gauge("target_steps", "The step count of the full run.", status.target_step_count)
    yield _create_gauge("epoch", "The leadership epoch.", status.epoch)
    description = "The steps that the model has. A rollback lowers it."
    yield _create_gauge("committed_steps_total", description, status.committed_step_count)
    times = [step.unix_time for step in status.recent_steps[-1:]] or [status.leader_unix_time or 0]
    description = "Time of the last commit or, if none is known, of the leader's start."
    yield _create_gauge("last_commit_timestamp_seconds", description, times[0])
    for name, description, optional_value in (
        ("goodput", "Recently committed microbatches per second.", status.goodput),
        ("learning_rate", "The learning rate of the current step.", status.learning_rate),
        ("step_seconds", "The mean time between recent commits.", status.step_seconds),
        ("remaining_seconds", "The estimated training time left.", status.remaining_seconds),
        ("degraded", "1 if the status has a warning.", bool(status.warnings)),
    ):
        if optional_value is not None:
            yield _create_gauge(name, description, optional_value)


def _collect_counters(status: RunStatus) -> Iterator[Metric]:
    commit_count = status.committed_step_count + status.discarded_step_count
    evicted_count = sum(worker.state == "evicted" for worker in status.workers)
    for name, description, value in (
        ("commits", "Commits, including those that a rollback deleted.", commit_count),
        ("refused_attempts", "Attempts that ended without a commit.", status.refused_attempt_count),
        ("evictions", "Evicted workers.", evicted_count),
    ):
        yield _create_family(CounterMetricFamily, name, description, [], {(): value})
    yield _create_family(
        CounterMetricFamily,
        "audits",
        "Repetitions of committed microbatches, including those that a rollback deleted.",
        ["stage"],
        {
            (str(stage.stage_index),): stage.audit_count + stage.discarded_audit_count
            for stage in status.stages
        },
    )


def _collect_stages(status: RunStatus) -> Iterator[Metric]:
    indices = [stage.stage_index for stage in status.stages]
    counts = collections.Counter((worker.stage_index, worker.state) for worker in status.workers)
    yield _create_family(
        GaugeMetricFamily,
        "workers",
        "Enrolled workers.",
        ["stage", "state"],
        {
            (str(i), state): counts[i, state]
            for i in indices
            for state in typing.get_args(WorkerState)
        },
    )
    stalled_indices = {stall.stage_index for stall in status.stalls}
    yield _create_family(
        GaugeMetricFamily,
        "stage_stalled",
        "1 if the stage prevents commits.",
        ["stage"],
        {(str(index),): index in stalled_indices for index in indices},
    )


def _collect_usage(status: RunStatus) -> Iterator[Metric]:
    if (bottleneck := status.bottleneck) is None:
        return
    yield _create_family(
        GaugeMetricFamily,
        "busy_seconds",
        "The time for which a resource is busy in one step. For workers, that of the busiest.",
        ["stage", "resource"],
        {
            (str(stage.stage_index), resource): seconds
            for stage in status.stages
            if stage.usage
            for resource, seconds in stage.usage.busy_seconds.items()
        },
    )
    yield _create_family(
        GaugeMetricFamily,
        "bottleneck_utilization",
        "The busy fraction of a step, for the busiest resource of the run.",
        ["stage", "resource"],
        {(str(bottleneck.stage_index), bottleneck.resource): bottleneck.utilization},
    )
    for name, fraction in (
        ("traffic", bottleneck.audit_traffic_fraction),
        ("computation", bottleneck.audit_computation_fraction),
    ):
        yield _create_gauge(f"audit_{name}_fraction", f"Audits in the workers' {name}.", fraction)


def _collect_last_step(status: RunStatus) -> Iterator[Metric]:
    if not status.recent_steps:
        return
    step = status.recent_steps[-1]
    if step.loss is not None:
        yield _create_gauge("loss", "The training loss of the last step.", step.loss)
    yield _create_gauge("admitted_microbatches", "Admitted in the last step.", step.admitted_count)
    yield _create_family(
        GaugeMetricFamily,
        "phase_seconds",
        "The duration of each phase of the last step.",
        ["phase"],
        {(phase,): seconds for phase, seconds in step.phase_seconds.items()},
    )


def _collect_validation(status: RunStatus) -> Iterator[Metric]:
    for latest in status.validations[-1:]:
        yield _create_gauge("validation_loss", "The latest held-out loss.", latest.loss)
        yield _create_gauge("validation_step", "The step count of its weights.", latest.step_count)
        yield _create_gauge("validation_samples", "Its verified samples.", latest.sample_count)


def _create_gauge(name: str, description: str, value: float) -> Metric:
    return _create_family(GaugeMetricFamily, name, description, [], {(): value})


def _create_family(
    family_type: type[GaugeMetricFamily | CounterMetricFamily],
    name: str,
    description: str,
    label_names: list[str],
    values: Mapping[typing.Any, float],
) -> Metric:
    family = family_type(f"stagewise_{name}", description, labels=label_names)
    for labels, value in values.items():
        family.add_metric(labels, float(value))
    return family
