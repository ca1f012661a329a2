import asyncio

import pytest

from stagewise.storage.footprint import BACKGROUND_BYTES_PER_SECOND
from stagewise.testing.simulator.world import World
from stagewise.verifier.scheduling.download_limiter import DownloadLimiter


@pytest.mark.parametrize(("step_seconds", "expected"), [(10, [2, 4, 6]), (1.5, [2, 3, 3])])
def test_downloads_end_in_order_at_the_limit_until_the_run_stalls(step_seconds, expected):
    async def download(limiter, index):
        start_time = asyncio.get_running_loop().time()
        for _ in range(200):
            await limiter.acquire_bytes(BACKGROUND_BYTES_PER_SECOND / 100, index)
        return asyncio.get_running_loop().time() - start_time

    async def run_downloads():
        (limiter := DownloadLimiter()).record_commit()
        await asyncio.sleep(step_seconds)
        limiter.record_commit()
        return await asyncio.gather(*(download(limiter, index) for index in range(3)))

    assert World(0).loop.run_simulation(run_downloads()) == pytest.approx(expected, abs=0.1)
