"""Checks that each uploaded weight gradient is finite."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from torch import Tensor

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import Conviction
from stagewise.verification.context import AttemptContext


@dataclass
class UploadObservation:
    worker_id: int
    is_finite: bool


@dataclass
class UploadVerdict:
    is_accepted: bool
    scales: dict[str, float] = field(default_factory=dict)


class UploadInspector:
    def sketch_forward(self, inputs: Tensor, outputs: Tensor, labels: Any) -> Sequence[Any]:
        return [None] * len(inputs)

    def sketch_backward(self, sketches: Sequence[Any], *_: Any) -> Sequence[Any]:
        return sketches

    def observe_uploads(
        self, worker_ids: Sequence[int], _: Any, __: Any, gradients: Tensor, ___: Any
    ) -> list[UploadObservation]:
        return list(map(UploadObservation, worker_ids, gradients.norm(dim=1).isfinite().tolist()))


class UploadJudge:
    def __init__(self, layout: StageLayout, config: RunConfig, secret: bytes, state: Any) -> None:
        pass

    def begin_attempt(self, context: AttemptContext) -> UploadInspector:
        return UploadInspector()

    def seal_uploads(self, uploads: list[UploadObservation]) -> list[UploadVerdict]:
        return [UploadVerdict(upload.is_finite) for upload in uploads]

    def judge_shadow(self, upload: UploadObservation) -> bool:
        return upload.is_finite

    def end_attempt(self, clean_microbatches: set[int]) -> None:
        pass

    def get_convictions(self) -> list[Conviction]:
        return []

    def get_peak_evidence(self) -> dict[int, tuple[str, float]]:
        return {}

    def forget_worker(self, worker_id: int) -> None:
        pass

    def encode_state(self) -> bytes:
        return b""
