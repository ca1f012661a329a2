"""Records the duration of each part of a verifier's step, and its traffic."""

import asyncio
import mmap
import threading
import time
from collections import defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stagewise.codecs.replica import ReplicaCodec
from stagewise.storage.blobs import BlobStore
from stagewise.training import state
from stagewise.training.moments import Moments
from stagewise.transport import disk
from stagewise.transport.traffic import COUNTER_LAYOUT, PROCESS_TRAFFIC
from stagewise.verifier import stage, tasks
from stagewise.verifier.attempt import flow, inspection, running_sum
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.durability import StageStorage
from stagewise.verifier.hosting import HostedStage
from stagewise.verifier.relays import observer

FILE_NAME = "durations.txt"
TRAFFIC_FILE_NAME = "traffic.bin"
TIMER_SECONDS, FLUSH_SECONDS = 0.01, 0.1
PARTS = {
    "table_copy": (Inspection, "_copy_tables"),
    "result_decoding": (tasks, "decode_results"),
    "forward_check": (observer, "observe_forward"),
    "backward_check": (observer, "observe_backward"),
    "cohort_check": (Inspection, "flag_results"),
    "operand_digests": (flow, "describe_hops"),
    "upload_magnitude": (inspection, "measure_upload"),
    "upload_checksum": (Inspection, "_evaluate_checksum"),
    "sum": (running_sum, "extend_sum"),
    "reduce_sum": (Reduction, "_compute_sums"),
    "moments": (Moments, "compute_tensors"),
    "delta_encoding": (ReplicaCodec, "encode_delta"),
    "delta_application": (ReplicaCodec, "apply_delta"),
    "state_hashes": (state, "create_state"),
    "optimizer": (stage, "apply_gradient"),
    "orthogonalization": (state, "orthogonalize_matrices"),
    "divergence_check": (stage, "find_divergence"),
    "baselines": (stage.Stage, "_update_detector"),
    "store": (StageStorage, "store_step"),
    "log_write": (BlobStore, "_write_blobs"),
    "file_writes": (disk.SystemDisk, "_write_files"),
    "stream_writes": (disk, "_append_chunk"),
    "log_copy": (BlobStore, "_send_to_backup"),
    "prepare": (stage.Stage, "prepare_step"),
}


def install_timers(directory: Path) -> None:
    file = (directory / FILE_NAME).open("ab", buffering=0)
    with (directory / TRAFFIC_FILE_NAME).open("w+b") as counters:
        counters.truncate(COUNTER_LAYOUT.size)
        PROCESS_TRAFFIC.set_buffer(memoryview(mmap.mmap(counters.fileno(), 0)))

    def record_duration(name: str, start_time: float, cpu_seconds: float = 0.0) -> None:
        lines.append(f"{name} {start_time} {time.time() - start_time} {cpu_seconds}\n")

    def write_lines() -> None:
        """A write by the measured thread would make it wait for the interpreter lock."""
        while True:
            time.sleep(FLUSH_SECONDS)
            file.write("".join(lines.popleft() for _ in range(len(lines))).encode())

    def count_cpu_time(totals, function, *arguments, **options):
        outer_totals, start_seconds = getattr(thread, "totals", ()), time.thread_time()
        thread.totals = (*outer_totals, *totals)
        try:
            return function(*arguments, **options)
        finally:
            thread.totals = outer_totals
            for total in totals:
                total.append(time.thread_time() - start_seconds)

    def submit_counted_task(executor, *arguments):
        """A task counts toward the parts that started it."""
        return submit_task(executor, count_cpu_time, getattr(thread, "totals", ()), *arguments)

    def create_timed_function(name, function):
        def run_function(*arguments, **options):
            start_time, total = time.time(), []
            result = count_cpu_time([total], function, *arguments, **options)
            record_duration(name, start_time, sum(total))
            return result

        async def run_coroutine(*arguments):
            start_time, result = time.time(), await function(*arguments)
            record_duration(name, start_time)
            return result

        return run_coroutine if asyncio.iscoroutinefunction(function) else run_function

    async def measure_stalls():
        while True:
            due_time = time.time() + TIMER_SECONDS
            await asyncio.sleep(TIMER_SECONDS)
            record_duration("event_loop_stall", due_time)

    lines = deque[str]()
    threading.Thread(target=write_lines, daemon=True).start()
    thread, submit_task = threading.local(), ThreadPoolExecutor.submit
    ThreadPoolExecutor.submit = submit_counted_task
    for name, (owner, attribute) in PARTS.items():
        setattr(owner, attribute, create_timed_function(name, getattr(owner, attribute)))
    run_stage = HostedStage.run

    async def run_with_timer(hosted_stage):
        await asyncio.gather(run_stage(hosted_stage), measure_stalls())

    HostedStage.run = run_with_timer


def read_traffic(directory: Path) -> tuple[int, int]:
    """Return the bytes that the verifier has sent and received."""
    return COUNTER_LAYOUT.unpack((directory / TRAFFIC_FILE_NAME).read_bytes())


def summarize_durations(
    directory: Path, start_time: float, step_count: int
) -> dict[str, list[float]]:
    """Return each part's wall and CPU time in a step, and its longest call, after `start_time`.

    Calls in different threads overlap, and `optimizer` includes `orthogonalization`.
    """
    durations, cpu_totals = defaultdict(list), defaultdict(float)
    for line in (directory / FILE_NAME).read_text().split("\n")[:-1]:
        name, call_time, duration, cpu_seconds = line.split()
        if float(call_time) + float(duration) >= start_time:
            durations[name].append(float(duration))
            cpu_totals[name] += float(cpu_seconds)
    return {
        name: [
            round(x, 2)
            for x in (sum(values) / step_count, cpu_totals[name] / step_count, max(values))
        ]
        for name, values in sorted(durations.items())
    }
