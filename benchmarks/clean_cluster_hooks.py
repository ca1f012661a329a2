"""The node hook of `clean_cluster.py`: disturbances and measurements inside the trusted nodes.

It replaces the samples, the learning rate of spike steps and the measured uplinks. It only observes
the detector, whose code and configuration are the defaults.
"""

import collections
import functools
import os
import random
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec

from stagewise.config import OptimizerConfig, RunConfig
from stagewise.coordinator.seal import AttemptSeal
from stagewise.deployment import trusted_nodes
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.launcher.messages import NodeSpec
from stagewise.protocol.trusted import FlowReport, ReduceReport
from stagewise.testing.harness.run import SPIKE_FACTOR
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.harness.workload import Workload
from stagewise.training import optimizer
from stagewise.verification.context import AttemptContext
from stagewise.verification.detector import StageDetector
from stagewise.verification.disputes import Ruling
from stagewise.verification.uploads import UploadObservation, UploadVerdict
from stagewise.verifier.capacity import CapacityModel
from stagewise.verifier.link import WorkerLink
from stagewise.verifier.pool import FREE_UPLOAD_SECONDS, WorkerPool

SETTINGS_FILE_NAME = "clean-cluster.json"
WRITE_INTERVAL_ATTEMPTS = 20
"""The counts of a killed process lack up to this many attempts. Its highest peak is complete."""
UPLINK_INTERVAL_ATTEMPTS = 250
"""Each uplink is drawn again this often, so that no worker has only shadow shares for long."""


class HookSettings(msgspec.Struct, frozen=True):
    scenario: Scenario
    output_directory: str


class PeakEvidence(msgspec.Struct, frozen=True, order=True):
    """The highest score of one check, as a fraction of the eviction threshold."""

    ratio: float
    node_name: str
    worker_id: int
    step: int


class Measurements(msgspec.Struct):
    """The totals of one process. Each process has its own file, so a restart erases nothing."""

    counts: dict[str, int] = msgspec.field(default_factory=collections.Counter)
    peaks: dict[str, PeakEvidence] = {}


def write_measurements(output_directory: Path, name: str, measurements: Measurements) -> None:
    path = output_directory / f"measurements-{name}-{os.getpid()}.json"
    write_json(path, measurements, is_durable=False)


def observe_calls(owner: type, method_name: str, observer: Callable[..., None]) -> None:
    """After each call of the method, call `observer` with its result and positional arguments."""
    method = getattr(owner, method_name)

    def call_method(*arguments: Any, **keywords: Any) -> Any:
        result = method(*arguments, **keywords)
        observer(result, *arguments)
        return result

    mock.patch.object(owner, method_name, call_method).start()


def install_hooks(run_directory: RunDirectory, spec: NodeSpec) -> None:
    content = (run_directory.path / SETTINGS_FILE_NAME).read_bytes()
    settings, config = msgspec.json.decode(content, type=HookSettings), run_directory.read_config()
    output_directory = Path(settings.output_directory)
    if spec.role == "coordinator":
        replace_samples(config, settings.scenario)
        CoordinatorObserver(output_directory, spec.name)
    else:
        observer = VerifierObserver(output_directory, spec.name)
        add_learning_rate_spikes(settings.scenario.spike_interval, observer)
        replace_uplinks(config.training.seed, settings.scenario.capacity_sigma, observer)


def replace_samples(config: RunConfig, scenario: Scenario) -> None:
    sampler = trusted_nodes.Sampler(config)
    mock.patch.object(sampler, "get_samples", Workload(config, scenario).get_samples).start()
    mock.patch.object(trusted_nodes, "Sampler", return_value=sampler).start()


def add_learning_rate_spikes(interval: int, observer: "VerifierObserver") -> None:
    compute_scheduled_rate = optimizer.compute_learning_rate

    def compute_learning_rate(config: OptimizerConfig, step: int) -> float:
        if interval and (step + 1) % interval == 0:
            observer.counts["faults/stage updates with a spike"] += 1
            return SPIKE_FACTOR * config.learning_rate
        return compute_scheduled_rate(config, step)

    mock.patch.object(optimizer, "compute_learning_rate", compute_learning_rate).start()


def replace_uplinks(seed: int, sigma: float, observer: "VerifierObserver") -> None:
    """Have the scheduler see lognormal uplinks, without the time that emulated links would cost.

    As on home links, it then gives uneven shares, mixes the gradient codecs, and gives the slowest
    workers only shadow shares.
    """
    median_uplink = 0.0

    def set_median_uplink(_: None, pool: WorkerPool, *arguments: Any) -> None:
        nonlocal median_uplink
        median_uplink = min(pool.upload_sizes.values()) / FREE_UPLOAD_SECONDS

    @functools.lru_cache(maxsize=4096)
    def draw_ratio(worker_id: int, period: int) -> float:
        return random.Random(f"{seed}/{worker_id}/{period}").lognormvariate(0, sigma)

    def get_uplink(link: WorkerLink) -> float:
        period = (observer.attempt_number + link.worker_id) // UPLINK_INTERVAL_ATTEMPTS
        return median_uplink * draw_ratio(link.worker_id, period)

    if sigma > 0:
        observe_calls(WorkerPool, "__init__", set_median_uplink)
        mock.patch.object(WorkerLink, "uplink", property(get_uplink)).start()


class CoordinatorObserver:
    """Counts the microbatches that the stages judged, flagged and dropped."""

    def __init__(self, output_directory: Path, name: str) -> None:
        self._measurements = Measurements()
        self._counts = self._measurements.counts
        self._write = functools.partial(write_measurements, output_directory, name)
        observe_calls(AttemptSeal, "__init__", self._count_flow)
        observe_calls(AttemptSeal, "apply_round", self._count_round)

    def _count_flow(
        self, _: None, seal: AttemptSeal, microbatch_count: int, reports: Sequence[FlowReport]
    ) -> None:
        self._counts["judged/microbatches"] += microbatch_count
        self._counts["judged/attempts"] += 1
        for stage_index, report in enumerate(reports):
            self._counts[f"flags/hand-off at stage {stage_index}"] += len(report.flags)
            self._counts["judged/unflagged drops"] += report.unflagged_drop_count
            workers = collections.Counter(hop.workers[0] for hop in report.hops.values())
            for share_size in workers.values():
                self._counts[f"share_sizes/{share_size:02}"] += 1
        if self._counts["judged/attempts"] % WRITE_INTERVAL_ATTEMPTS == 0:
            self._write(self._measurements)

    def _count_round(self, _: None, seal: AttemptSeal, reports: Sequence[ReduceReport]) -> None:
        for stage_index, report in enumerate(reports):
            self._counts[f"flags/upload at stage {stage_index}"] += len(report.rejected)


class VerifierObserver:
    """Records the peak evidence, and counts verdicts, lost shares and gradient codecs."""

    def __init__(self, output_directory: Path, name: str) -> None:
        self.attempt_number = self._step = 0
        self._max_ratio = 0.0
        self._name = name
        self._measurements = Measurements()
        self.counts = self._measurements.counts
        self._write = functools.partial(write_measurements, output_directory, name)
        observe_calls(StageDetector, "begin_attempt", self._begin_attempt)
        observe_calls(StageDetector, "end_attempt", self._record_peaks)
        observe_calls(StageDetector, "judge_shadow", self._count_shadow_share)
        observe_calls(StageDetector, "settle_dispute", self._count_dispute)
        observe_calls(StageDetector, "seal_uploads", self._count_rejections)
        observe_calls(CapacityModel, "choose_gradient_codec", self._count_codec)
        observe_calls(WorkerLink, "abandon_requests", self._count_lost_share)

    def _begin_attempt(self, _: object, detector: StageDetector, context: AttemptContext) -> None:
        self.attempt_number, self._step = context.attempt_number, context.step

    def _record_peaks(self, _: None, detector: StageDetector, *arguments: Any) -> None:
        peaks, previous_max_ratio = self._measurements.peaks, self._max_ratio
        for worker_id, (check, ratio) in detector.get_peak_evidence().items():
            if check not in peaks or ratio > peaks[check].ratio:
                peaks[check] = PeakEvidence(ratio, self._name, worker_id, self._step)
                self._max_ratio = max(self._max_ratio, ratio)
        is_due = (self.attempt_number + 1) % WRITE_INTERVAL_ATTEMPTS == 0
        if is_due or self._max_ratio > previous_max_ratio:
            self._write(self._measurements)

    def _count_shadow_share(self, has_passed: bool, *arguments: Any) -> None:
        self.counts["shadow_shares/passed" if has_passed else "shadow_shares/failed"] += 1

    def _count_dispute(self, ruling: Ruling, *arguments: Any) -> None:
        self.counts["disputes/settled"] += 1
        self.counts["disputes/dropped microbatches"] += len(ruling.dropped)

    def _count_rejections(
        self,
        verdicts: list[UploadVerdict],
        detector: StageDetector,
        uploads: list[UploadObservation],
    ) -> None:
        for upload, verdict in zip(uploads, verdicts, strict=True):
            if not verdict.is_accepted:
                cause = "hand-off filter" if upload.is_accepted else "unconfirmed checksum"
                cause = (upload.violation or cause).partition(" is ")[0]
                self.counts[f"rejected_uploads/{cause}"] += 1

    def _count_codec(self, codec_name: str, *arguments: Any) -> None:
        self.counts[f"gradient_codecs/{codec_name}"] += 1

    def _count_lost_share(self, _: None, link: WorkerLink) -> None:
        self.counts["lost_shares/late" if link.is_open else "lost_shares/disconnected"] += 1
