"""What keeps the memory of a large stage bounded."""

import asyncio

from stagewise.protocol.records import AttemptId
from stagewise.storage.footprint import UPLOAD_BUDGET_BYTES
from stagewise.transport.disk import SystemDisk
from stagewise.verifier.scheduling.replica_download import ReplicaDownload
from stagewise.verifier.scheduling.upload_budget import UploadBudget


def test_only_the_oldest_attempt_exceeds_the_upload_budget():
    async def run_test():
        budget, attempts = UploadBudget(), [AttemptId(1, number, number) for number in range(3)]
        for attempt in attempts:
            budget.add_attempt(attempt)
        await budget.reserve_bytes(attempts[2], UPLOAD_BUDGET_BYTES, 0)
        requests = [asyncio.create_task(budget.reserve_bytes(item, 1, 0)) for item in attempts]
        for index, attempt in enumerate(attempts):
            await requests[index]
            assert not any(request.done() for request in requests[index + 1 :])
            budget.release_attempt(attempt)

    asyncio.run(run_test())


def test_later_attempt_leaves_room_for_the_uploads_of_an_older_one():
    async def run_test():
        budget, older, later = UploadBudget(), AttemptId(1, 0, 0), AttemptId(1, 1, 1)
        budget.add_attempt(older)
        budget.add_attempt(later)
        calls = (budget.reserve_bytes(later, UPLOAD_BUDGET_BYTES // 4, 3) for _ in range(3))
        requests = list(map(asyncio.create_task, calls))
        await asyncio.sleep(0)
        assert [request.done() for request in requests] == [True, False, False]
        budget.release_attempt(older)
        await asyncio.gather(*requests)

    asyncio.run(run_test())


def test_download_continues_from_the_disk_and_ends_if_its_file_is_lost(tmp_path):
    async def run_test():
        download = ReplicaDownload(SystemDisk(tmp_path), "hash", memoryview(b"0123456789"))
        download.move_to_disk(expiry=7)
        assert await download.read_range(0, 4) == b"0123"
        await download._write_task
        assert await download.read_range(8, 4) == b"89"
        (tmp_path / "blobs" / "7-hash").unlink()
        assert await download.read_range(4, 4) is None

    asyncio.run(run_test())
