"""Checks the routes of one committed step: every microbatch passed every stage, exactly once."""

from collections.abc import Mapping

import msgspec

from stagewise.audit.ledger import CommittedStep
from stagewise.protocol.records import ROUTES_FORMAT_VERSION, StepRoutes, is_chain_intact
from stagewise.storage.ledger_contents import EvictedWorker


def find_route_violation(
    step: CommittedStep, data: bytes, evictions: Mapping[int, EvictedWorker]
) -> str | None:
    """Return the first way in which the encoded `StepRoutes` in `data` contradict `step`."""
    commit = step.commit
    try:
        routes = msgspec.msgpack.decode(data, type=StepRoutes)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        return f"the routes are malformed: {error}"
    if routes.format_version != ROUTES_FORMAT_VERSION:
        return f"the routes have the unknown format version {routes.format_version}"
    if routes.attempt != commit.attempt:
        return f"the routes belong to {routes.attempt}, not to {commit.attempt}"
    if routes.replica_hashes != step.replica_hashes:
        return f"the workers did not use the weights of version {commit.weight_version}"
    # The ledger plans a committed sample no second time, so equal sets imply at most one commit.
    admitted = set(step.planned_samples).difference(commit.requeued, commit.dropped)
    if missing := admitted.difference(routes.hops):
        return f"sample {min(missing)} is committed without a route"
    if unexpected := routes.hops.keys() - admitted:
        return f"sample {min(unexpected)} has a route, but the ledger does not commit it here"
    for sample_id, hops in routes.hops.items():
        if len(hops) != len(commit.stages) or not all(hop.workers for hop in hops):
            return f"sample {sample_id} did not pass all {len(commit.stages)} stages"
        if not is_chain_intact(hops):
            return f"the digest chain of sample {sample_id} is broken"
    return _find_worker_violation(step, routes, evictions)


def _find_worker_violation(
    step: CommittedStep, routes: StepRoutes, evictions: Mapping[int, EvictedWorker]
) -> str | None:
    """The replay has checked the contributors, so the routes may name no other worker."""
    for stage_index, stage in enumerate(step.commit.stages):
        used = {worker for hops in routes.hops.values() for worker in hops[stage_index].workers}
        for worker_id in sorted(used.difference(stage.contributors)):
            eviction = evictions.get(worker_id)
            if eviction is not None and eviction.step <= step.commit.attempt.step:
                reason = f"was evicted at step {eviction.step}"
            else:
                reason = "is not listed as a contributor"
            return f"stage {stage_index} used data of worker {worker_id}, which {reason}"
    return None
