"""Names the resource that limits the step time. Pure."""

import statistics
from collections.abc import Sequence

from stagewise.coordinator.throughput import OUTAGE_RATIO
from stagewise.protocol.status import Bottleneck, ResourceName, StageStatus

MIN_LIMITING_UTILIZATION = 0.6
RESOURCE_DESCRIPTIONS: dict[ResourceName, str] = {
    "worker_uplink": "a worker's uplink",
    "worker_downlink": "a worker's downlink",
    "worker_device": "a worker's device",
    "worker_delay": "the pauses and delays of most workers",
    "verifier_throughput": "the verifier's link or processor",
    "optimizer": "the optimizer with its storage",
    "backup": "the copy to the backup verifier",
}


def find_bottleneck(stages: Sequence[StageStatus], step_seconds: float | None) -> Bottleneck | None:
    """Return None until every stage has reported its usage."""
    usages = [stage.usage for stage in stages if stage.usage]
    if not step_seconds or not usages or len(usages) < len(stages):
        return None
    seconds, stage_index, resource = max(
        (seconds, index, resource)
        for index, usage in enumerate(usages)
        for resource, seconds in usage.busy_seconds.items()
    )
    # Overlapped steps commit in bursts, so the work of a period matches only its own duration.
    if 0 < usages[stage_index].step_seconds <= OUTAGE_RATIO * step_seconds:
        step_seconds = usages[stage_index].step_seconds
    utilization = min(1.0, seconds / step_seconds)
    description = (
        f"{RESOURCE_DESCRIPTIONS[resource]} at stage {stage_index}, "
        f"busy for {utilization:.0%} of a step"
    )
    if utilization < MIN_LIMITING_UTILIZATION:
        description = f"latency; the busiest resource is {description}"
    return Bottleneck(
        stage_index,
        resource,
        utilization,
        description,
        statistics.fmean(usage.audit_traffic_fraction for usage in usages),
        statistics.fmean(usage.audit_computation_fraction for usage in usages),
    )
