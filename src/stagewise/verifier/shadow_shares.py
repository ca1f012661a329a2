"""Runs and judges one shadow share: a few clean microbatches of an earlier attempt.

No step waits for it, so it suits workers that are too slow or too unreliable for admitted work. It
is checked like any other share, so an honest worker returns to admitted work, and a slow attacker
is evicted. Gradient products replace an upload that would take too long, and follow one that is
refuted. An eviction then waits for neither a large transfer nor newer weights.
"""

import asyncio

from stagewise.verifier.link import WorkerLink
from stagewise.verifier.pool import WorkerPool
from stagewise.verifier.products import check_products
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import WorkItem

MAX_UPLOAD_FLOW_RATIO = 8
"""A shadow upload may take as long as this many flows, which is about five steps on home links."""


class ShadowShares:
    """The shadow shares of one stage."""

    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._decoding = asyncio.Lock()
        """Admits one shadow upload at a time, since the check of one can use all cores."""

    async def run_share(self, tasks: StageTasks, share: list[WorkItem]) -> bool | None:
        """Return whether `share` passed, or None if undelivered. `tasks` is of this attempt."""
        check = tasks.detector.create_product_check(tasks.host.random.getrandbits(63))
        for request in (tasks.request_forward, tasks.request_backward):
            if not await tasks.request_all(request, share):
                return None
        encoded = upload = None
        if self.can_upload(share[0].link):
            seed = tasks.host.random.getrandbits(31)
            encoded = await tasks.request_upload(share, self._pool.shadow_codec, seed)
            if encoded is None:
                return None
        forward = await tasks.host.run_blocking(tasks.inspect_forward, share)
        backward = await tasks.host.run_blocking(tasks.inspect_backward, share)
        if encoded is not None:
            async with self._decoding:
                upload = await tasks.host.run_blocking(tasks.inspect_upload, share, encoded)
        has_passed = tasks.detector.judge_shadow(forward, backward, upload)
        if encoded is None or (upload is not None and upload.is_refuted):
            return await check_products(tasks, check, share) and has_passed
        return has_passed

    def can_upload(self, link: WorkerLink) -> bool:
        size = self._pool.upload_sizes[self._pool.shadow_codec]
        return size <= link.uplink * MAX_UPLOAD_FLOW_RATIO * self._pool.flow_seconds
