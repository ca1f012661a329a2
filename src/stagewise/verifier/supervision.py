"""Keeps an exception in a periodic task from ending the node."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVarTuple

RESTART_DELAY_SECONDS = 5.0

Arguments = TypeVarTuple("Arguments")


async def run_with_restarts(
    run_task: Callable[[*Arguments], Awaitable[None]], *arguments: *Arguments
) -> None:
    """Call `run_task` until it returns. The loop's exception handler logs each exception."""
    while True:
        try:
            return await run_task(*arguments)
        except Exception as error:
            context = {"message": "A background task failed, and restarts", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)
        await asyncio.sleep(RESTART_DELAY_SECONDS)
