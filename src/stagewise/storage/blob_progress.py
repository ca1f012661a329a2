"""Timeouts for transfers, whose duration depends on the size and the link and so has no bound."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

from stagewise.protocol.base import Message
from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import BlobProgress, GetBlobProgress
from stagewise.transport.connection import Reply
from stagewise.transport.peers import Peers

Result = TypeVar("Result")

PROGRESS_TIMEOUT_SECONDS = 90.0
PROGRESS_POLL_COUNT = 16


async def wait_with_progress(
    operation: Awaitable[Result],
    get_progress: Callable[[], Awaitable[int]],
    subject: str,
    seconds: float | None = None,
) -> Result:
    """Await `operation`. Cancel it and raise `TimeoutError` if `get_progress` stops changing."""
    task, progress = asyncio.ensure_future(operation), None
    seconds = seconds or PROGRESS_TIMEOUT_SECONDS
    try:
        async with asyncio.timeout(seconds) as timeout:
            while not (await asyncio.wait([task], timeout=seconds / PROGRESS_POLL_COUNT))[0]:
                previous, progress = progress, await get_progress()
                if progress != previous:
                    timeout.reschedule(asyncio.get_running_loop().time() + seconds)
    except TimeoutError:
        raise TimeoutError(f"{subject} made no progress in {seconds:g} s") from None
    finally:
        cancel_tasks([task])
    return task.result()


async def call_with_progress(
    peers: Peers, name: str, request: Message, reply_type: type[Reply], blob_ids: Sequence[BlobId]
) -> Reply:
    """Like `Peers.call`, for a request whose handler checks, downloads or writes `blob_ids`."""

    async def get_progress() -> int:
        poll = GetBlobProgress(tuple(blob_ids))
        return (await peers.call(name, poll, BlobProgress, "blobs")).chunk_count

    call = peers.call(name, request, reply_type, "blobs")
    return await wait_with_progress(call, get_progress, f"a transfer on {name}")


def consume_outcome(task: asyncio.Future) -> None:
    """Prevent the warning about an exception that no waiter retrieves."""
    if not task.cancelled():
        task.exception()


def cancel_tasks(tasks: Iterable[asyncio.Future]) -> None:
    for task in tasks:
        task.cancel()
        task.add_done_callback(consume_outcome)
