"""Like `goodput.py`, but also print the timeline of a mean attempt, in seconds of the 7B run.

    python -m benchmarks.goodput.timeline --preset home --steps 30 --attack mixed,count=48

A row has the time at which a stage's last request of each kind and each phase end, and the load of
its busiest worker. With `--run-dir`, each verifier's directory keeps the trace of all its requests.
"""

import asyncio
import collections
import contextlib
import io
import statistics
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from unittest import mock

import msgspec

from benchmarks.goodput import goodput
from stagewise.cli.main import main as run_command
from stagewise.codecs.gradient import RELATIVE_ERRORS
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.messages import NodeSpec
from stagewise.protocol.records import Commit
from stagewise.protocol.worker import Upload
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.usage import UsageMeter
from stagewise.verifier.stage import Stage

TRACE_FILE_NAME = "trace.jsonl"
PHASE_METHODS = {"flow": "run_flow", "reduce": "reduce_gradients", "prepare": "prepare_step"}
COLUMNS = ("Forward", "Backward", "flow", "Upload", "FetchUpload", "Audit", "reduce", "prepare")
RESOURCES = ("downlink", "device", "uplink")
LATE_EVENT_NAME = "late"


class Event(msgspec.Struct, array_like=True):
    """An answered request, a phase of a stage, or a late worker."""

    name: str
    stage_index: int
    attempt_number: int | None
    start_time: float
    end_time: float
    worker_id: int | None = None
    microbatch_count: int = 0
    load: tuple[float, float, float] = (0.0, 0.0, 0.0)
    """The predicted seconds of each of `RESOURCES`."""
    upload_bits: float = 0.0
    """For each parameter."""
    upload_variance: float = 0.0
    """Of the codec's noise, relative to the signal."""


def record_events(add_event: Callable[[Event], object], get_time: Callable[[], float]) -> None:
    """Patch the verifiers of this process for good. All verifiers must share the clock."""
    create_pool, deactivate_link = WorkerPool.__init__, WorkerPool.deactivate_link
    record_reply, pools = UsageMeter.record_reply, {}

    def create_traced_pool(pool: WorkerPool, config, codecs, *arguments) -> None:
        create_pool(pool, config, codecs, *arguments)
        pools[pool.meter] = pool.upload_sizes, codecs.layout

    def record_traced_reply(meter: UsageMeter, link, request, *arguments) -> None:
        record_reply(meter, link, request, *arguments)
        message, (upload_sizes, layout) = request.message, pools[meter]
        number = message.attempt.number if request.has_deadline else None
        key = type(message).__name__, layout.stage_index, number
        count = request.cost.microbatch_count
        start_time = get_time() - asyncio.get_running_loop().time() + request.send_time
        event = Event(*key, start_time, get_time(), link.worker_id, count, (*request.load,))
        if isinstance(message, Upload):
            size = upload_sizes[message.upload_format.codec]
            event.microbatch_count = len(message.microbatches)
            event.upload_bits = 8 * size / layout.parameter_count
            event.upload_variance = RELATIVE_ERRORS[message.upload_format.codec] ** 2
        add_event(event)

    def record_late_worker(pool: WorkerPool, link) -> None:
        key = LATE_EVENT_NAME, pools[pool.meter][1].stage_index, pool.detector.attempt_number
        add_event(Event(*key, get_time(), get_time(), link.worker_id))
        deactivate_link(pool, link)

    def trace_phase(name: str, method: Callable) -> Callable:
        async def run_traced_phase(stage: Stage, request, *arguments):
            start_time, reply = get_time(), await method(stage, request, *arguments)
            key = name, request.stage_index, request.attempt.number
            add_event(Event(*key, start_time, get_time()))
            return reply

        return run_traced_phase

    mock.patch.object(WorkerPool, "__init__", create_traced_pool).start()
    mock.patch.object(WorkerPool, "deactivate_link", record_late_worker).start()
    mock.patch.object(UsageMeter, "record_reply", record_traced_reply).start()
    for name, method in PHASE_METHODS.items():
        mock.patch.object(Stage, method, trace_phase(name, getattr(Stage, method))).start()


def write_events(
    run_directory: RunDirectory, spec: NodeSpec, get_time: Callable[[], float] = time.monotonic
) -> None:
    """A `NodeSpec.hook`. Nodes end by SIGKILL, so the end of each phase flushes the file."""
    if spec.role != "verifier":
        return
    file = (run_directory.get_node_directory(spec.name) / TRACE_FILE_NAME).open("ab")

    def write_event(event: Event) -> None:
        file.write(msgspec.json.encode(event) + b"\n")
        if event.name in PHASE_METHODS:
            file.flush()

    record_events(write_event, get_time)


def read_events(directory: Path) -> list[Event]:
    decoder, paths = msgspec.json.Decoder(Event), directory.glob(f"nodes/*/{TRACE_FILE_NAME}")
    contents = (path.read_bytes().rpartition(b"\n")[0] for path in paths)
    return [event for content in contents for event in decoder.decode_lines(content)]


class Timeline:
    """The events of some committed attempts. Times are multiplied by `time_scale`."""

    def __init__(self, events: Iterable[Event], commits: Sequence[Commit], time_scale: float):
        self._numbers = {commit.attempt.number for commit in commits}
        self._stage_count, self._time_scale = len(commits[0].stages), time_scale
        self._events = [event for event in events if event.attempt_number in self._numbers]

    def summarize_events(self) -> dict[str, float]:
        """The variance is that of the sum, which weights each upload by its precision."""
        uploads = [event for event in self._events if event.upload_bits]
        bits = [event.upload_bits for event in uploads]
        weights = [event.microbatch_count for event in uploads]
        variances = [1 + event.upload_variance for event in uploads]
        hop_seconds = statistics.mean(
            event.end_time - event.start_time
            for event in self._events
            if event.name in ("Forward", "Backward")
        )
        return {
            "upload_bits": round(statistics.harmonic_mean(bits, weights), 2),
            "upload_variance": round(statistics.harmonic_mean(variances, weights) - 1, 3),
            "hop_seconds": round(self._time_scale * hop_seconds, 2),
            "late_worker_count": sum(event.name == LATE_EVENT_NAME for event in self._events),
        }

    def format_table(self) -> str:
        """Return each stage's mean end of each column, and the busiest worker's load in a step."""
        start_times: dict[int | None, float] = {}
        end_times: dict[tuple[int, str, int | None], float] = collections.defaultdict(float)
        loads = collections.defaultdict(collections.Counter)
        for event in sorted(self._events, key=lambda event: event.start_time):
            start_time = start_times.setdefault(event.attempt_number, event.start_time)
            key = event.stage_index, event.name, event.attempt_number
            end_times[key] = max(end_times[key], event.end_time - start_time)
            for resource, seconds in zip(RESOURCES, event.load, strict=True):
                loads[event.stage_index, resource][event.worker_id] += seconds
        lines = ["stage" + "".join(f"{name[:5]:>6}" for name in (*COLUMNS, *RESOURCES))]
        for index in range(self._stage_count):
            sums = [sum(end_times[index, name, key] for key in self._numbers) for name in COLUMNS]
            sums += [max(loads[index, resource].values()) for resource in RESOURCES]
            scale = self._time_scale / len(self._numbers)
            lines.append(f"{index:5}" + "".join(f"{scale * value:6.1f}" for value in sums))
        return "\n".join(lines)


def run_traced_cluster(arguments: list[str]) -> None:
    LocalCluster.node_hook = "benchmarks.goodput.timeline:write_events"
    with contextlib.redirect_stdout(io.StringIO()):
        run_command(arguments, standalone_mode=False)


def summarize_traced_run(directory: Path, warmup_step_count: int) -> dict:
    commits = goodput.select_timed_commits(goodput.read_ledger(directory), warmup_step_count)
    time_scale = 1 / RunDirectory(directory).read_config().local.delay_scale
    timeline = Timeline(read_events(directory), commits, time_scale)
    print(timeline.format_table())
    return goodput.summarize_run(directory, warmup_step_count) | timeline.summarize_events()


if __name__ == "__main__":
    goodput.main(run_traced_cluster, summarize_traced_run, __doc__)
