"""Hooks for `multi_machine.py` that make a steady stream of workers download the full weights.

    python benchmarks/multi_machine.py ... --hook joining_workers:restart_reserve_workers

Only workers that are too slow for admitted work take part, so no share is lost, and a run without
the hook has the same contributors. Each download appends one JSON line to `downloads.jsonl` in the
run directory. `received_bytes` equals `replica_bytes` if a broken download repeated nothing.
"""

import asyncio
import json
import os
import time

from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.messages import NodeSpec
from stagewise.launcher.topology import MEGABIT
from stagewise.protocol.base import Message
from stagewise.protocol.worker import WeightsChunk
from stagewise.worker.session import Session

# A sixth of the default links are slower than this fraction of the median.
MAX_UPLINK_RATIO = 0.42
SECONDS_AFTER_DOWNLOAD = 5.0


def restart_reserve_workers(run_directory: RunDirectory, spec: NodeSpec) -> None:
    """Break each download of a slow worker halfway, and restart the worker after it completes."""
    local = run_directory.read_config().local
    max_uplink = MAX_UPLINK_RATIO * local.uplink_median_mbit * MEGABIT * local.rate_scale
    if spec.worker is None or spec.link is None or spec.link.uplink_bits_per_second > max_uplink:
        return
    accept_request = Session._accept_request
    download = {"worker": spec.name, "received_bytes": 0}

    def observe_request(session: Session, message: Message) -> asyncio.Future[Message] | None:
        reply = accept_request(session, message)
        if reply is not None and isinstance(message, WeightsChunk):
            reply.add_done_callback(lambda _: record_chunk(session, message))
        return reply

    def record_chunk(session: Session, chunk: WeightsChunk) -> None:
        replica_bytes = session._engine.codecs.replica.full_size
        end_offset = chunk.offset + len(chunk.content)
        download.setdefault("start_time", time.time())
        download["received_bytes"] += len(chunk.content)
        if end_offset == replica_bytes:
            download.update(replica_bytes=replica_bytes, end_time=time.time())
            with (run_directory.path / "downloads.jsonl").open("a") as file:
                print(json.dumps(download), file=file)
            asyncio.get_running_loop().call_later(SECONDS_AFTER_DOWNLOAD, os._exit, 0)
        elif 2 * end_offset >= replica_bytes and "break_offset" not in download:
            download["break_offset"] = end_offset
            session._connection._stream.abort()

    Session._accept_request = observe_request
