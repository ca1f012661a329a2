"""The follow-up of a refuted upload."""

import asyncio
from unittest import mock

import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verification.uploads import UploadVerdict
from stagewise.verifier.reduction import Reduction
from stagewise.verifier.work_items import WorkItem
from tests.verifier.test_pool import create_pool


@pytest.mark.parametrize("is_late", [False, True])
def test_p9_withheld_gradient_products_cost_at_most_one_deadline(is_late):
    """The worker answers nothing after its upload. It `is_late` for a second opinion."""

    async def measure_round_seconds():
        pool, loop = create_pool(worker_count=4), asyncio.get_running_loop()
        link = pool.active[0]
        link.connection.is_closed = False
        link.connection.call.side_effect = lambda *_: loop.create_future()
        link.connection.close.side_effect = lambda _: link.abandon_requests()
        shares = mock.Mock(pool=pool, work_items={0: WorkItem(0, b"", b"", link)})
        shares.tasks.host.run_blocking = mock.AsyncMock()
        shares.tasks.host.random.sample = lambda items, count: items[:count]
        detector = shares.tasks.detector
        detector.seal_uploads.return_value = [UploadVerdict(is_accepted=False)]
        detector.create_product_check.return_value = mock.Mock(
            multipliers=torch.ones(1), payload_size=1
        )

        async def fetch_upload(work_items):
            if is_late:
                pool.deactivate_link(link)
            return mock.Mock()

        reduction = Reduction(create_layout(ModelConfig(), 1), shares)
        reduction.upload_requests.fetch_upload = fetch_upload
        timer, start_time = asyncio.create_task(pool.enforce_deadlines()), loop.time()
        assert (await reduction.run_round([0])).rejected == [0]
        timer.cancel()
        return loop.time() - start_time

    assert run_in_virtual_time(measure_round_seconds()) < 3
