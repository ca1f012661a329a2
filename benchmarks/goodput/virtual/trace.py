"""Records when each kind of task ended at each stage, and how busy each worker was."""

import collections
import statistics
from collections.abc import Sequence
from unittest import mock

from stagewise.protocol.records import Commit
from stagewise.testing.simulator.loop import VirtualTimeLoop
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.tasks import StageTasks

TASK_NAMES = ("Forward", "Backward", "Upload", "FetchUpload", "Audit")


class Trace:
    """Observes every task of this process. Times are in seconds of the 7B run."""

    def __init__(self, loop: VirtualTimeLoop, time_scale: float) -> None:
        self._get_time = lambda: loop.now * time_scale
        self._start_times: dict[int, float] = {}
        self._end_times: dict[tuple[int, int, str], float] = {}
        """By attempt number, stage index and task name, the time of the last reply."""
        self._uplink_seconds = collections.defaultdict(collections.Counter)
        """By attempt number and stage index, and then by worker ID."""
        self._upload_bits = collections.defaultdict(list)
        """By attempt number, the bits for each parameter in the upload of each microbatch."""
        self.late_worker_count = 0
        send_task, deactivate_link = StageTasks.send_task, WorkerPool.deactivate_link

        def send_traced_task(tasks: StageTasks, link, message, *arguments):
            reply = send_task(tasks, link, message, *arguments)
            number, layout = tasks.attempt.number, tasks.codecs.layout
            start_time = self._start_times.setdefault(number, self._get_time())
            if (name := type(message).__name__) == "Upload" and not tasks.accepts_digests:
                size = tasks.pool.upload_sizes[message.upload_format.codec]
                bit_count = 8 * size / layout.parameter_count
                self._upload_bits[number] += [bit_count] * len(message.microbatches)

            def record_reply(_: object) -> None:
                if not reply.cancelled() and (result := reply.result()):
                    key = number, layout.stage_index
                    self._end_times[*key, name] = self._get_time() - start_time
                    seconds = time_scale * result.get_payload_size() / link.timing.uplink
                    self._uplink_seconds[key][link.worker_id] += seconds

            if not tasks.accepts_digests:
                reply.add_done_callback(record_reply)
            return reply

        def count_late_worker(pool: WorkerPool, link) -> None:
            self.late_worker_count += 1
            deactivate_link(pool, link)

        mock.patch.object(StageTasks, "send_task", send_traced_task).start()
        mock.patch.object(WorkerPool, "deactivate_link", count_late_worker).start()

    def compute_upload_bits(self, commits: Sequence[Commit]) -> float:
        """Return the harmonic mean over the microbatches, which the coarsest uploads dominate."""
        return statistics.harmonic_mean(
            [bits for commit in commits for bits in self._upload_bits[commit.attempt.number]]
        )

    def format_table(self, commits: Sequence[Commit]) -> str:
        """Return the mean time from an attempt's start to each stage's last reply of each kind."""
        numbers = [commit.attempt.number for commit in commits]
        lines = ["stage" + "".join(f"{name:>15}" for name in (*TASK_NAMES, "busiest uplink"))]
        for index in range(len(commits[0].stages)):
            values = [
                statistics.mean(self._end_times.get((number, index, name), 0) for number in numbers)
                for name in TASK_NAMES
            ]
            loads = sum(
                (self._uplink_seconds[key, index] for key in numbers), collections.Counter()
            )
            values.append(max(loads.values()) / len(numbers))
            lines.append(f"{index:5}" + "".join(f"{value:15.1f}" for value in values))
        return "\n".join(lines)
