"""Requests and judges the gradient products of microbatches that a worker has just computed."""

import asyncio

from stagewise.codecs.floats import encode_floats
from stagewise.protocol.worker import ProjectGradient, WeightGradient
from stagewise.verification.uploads_products import (
    PRODUCT_MICROBATCH_COUNT,
    ProductCheck,
    list_product_subsets,
)
from stagewise.verifier.link import RequestKind
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import WorkItem


async def check_products(
    tasks: StageTasks, check: ProductCheck, share: list[WorkItem]
) -> bool | None:
    """Return whether all products of `share` pass, or None if one is undelivered."""
    link, codecs = share[0].link, tasks.codecs
    multipliers = encode_floats(check.multipliers, "float32")
    requests = [
        ProjectGradient(
            tasks.attempt,
            [share[index].microbatch for index in subset],
            multipliers,
            check.probe_count,
        )
        for subset in list_product_subsets(len(share))
    ]
    calls = (
        link.send_request(item, WeightGradient, RequestKind.UPLOAD, check.payload_size, len(share))
        for item in requests
    )
    payloads = [reply.payload if reply else None for reply in await asyncio.gather(*calls)]
    forward = codecs.view_forward([work.input for work in share], [work.output for work in share])
    backward = codecs.view_backward(
        [work.output_gradient for work in share], [work.input_gradient for work in share]
    )
    violations = await tasks.host.run_blocking(check.find_violations, forward, backward, payloads)
    has_passed = tasks.detector.judge_products(link.worker_id, violations)
    return None if None in payloads else has_passed


async def check_refuted_share(tasks: StageTasks, share: list[WorkItem]) -> None:
    """Follow up a refuted upload at once: a stage's only worker never gets a shadow share."""
    # A redone work item holds the hand-offs of its first worker.
    own = [work for work in share if not work.previous_worker_ids]
    if own and own[0].link.is_open:
        sample = tasks.host.random.sample(own, min(PRODUCT_MICROBATCH_COUNT, len(own)))
        check = tasks.detector.create_product_check(tasks.host.random.getrandbits(63))
        await check_products(tasks, check, sample)
