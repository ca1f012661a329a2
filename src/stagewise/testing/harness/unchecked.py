"""A detector that passes everything: the control for measuring what an attack does unopposed."""

import dataclasses
import random
from collections.abc import Sequence
from typing import Any

from torch import Tensor

from stagewise.codecs.hand_off import HandOffs
from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import Conviction
from stagewise.verification.context import AttemptContext
from stagewise.verification.disputes import Dispute
from stagewise.verification.uploads_products import ProductCheck


@dataclasses.dataclass(slots=True)
class PlainObservation:
    """A hand-off, with the verdict of the gate."""

    worker_id: int
    microbatch: int
    passed_gate: bool = True


class AcceptedUpload:
    """The verdict on an upload that is neither rejected nor clipped."""

    def __init__(self) -> None:
        self.is_accepted = True
        self.scales: dict[str, float] = {}


class UncheckedDetector:
    """Has the interface of `StageDetector`, and is its own inspector."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
    ) -> None:
        self.layout, self._config = layout, config
        self._seed_generator = random.Random(secret)

    def begin_attempt(self, context: AttemptContext) -> "UncheckedDetector":
        self._context = context
        return self

    def observe_forward(
        self,
        worker_ids: Sequence[int],
        microbatches: Sequence[int],
        inputs: HandOffs,
        outputs: HandOffs,
        labels: Tensor | None,
    ) -> list[Any]:
        return list(map(PlainObservation, worker_ids, microbatches))

    def observe_backward(
        self,
        forward: list[Any],
        output_gradients: HandOffs | None,
        input_gradients: HandOffs | None,
    ) -> list[Any]:
        return [PlainObservation(item.worker_id, item.microbatch) for item in forward]

    def prepare_uploads(self) -> None:
        """There are no tables to compute."""

    def observe_uploads(
        self, backward: list[list[Any]], gradients: Tensor, codec_names: Sequence[str]
    ) -> list[None]:
        return [None] * len(backward)

    def seal_forward(self, observations: list[Any]) -> set[int]:
        return {item.microbatch for item in observations if not item.passed_gate}

    def seal_backward(self, observations: list[Any]) -> set[int]:
        return self.seal_forward(observations)

    def open_disputes(self, microbatches: object, capacities: object) -> list[Dispute]:
        return []

    def get_upload_seed(self, worker_id: int) -> int:
        return self._seed_generator.getrandbits(31)

    def get_rejection_count(self, worker_id: int) -> int:
        return 0

    def seal_uploads(self, uploads: list[None]) -> list[AcceptedUpload]:
        return [AcceptedUpload() for _ in uploads]

    def judge_shadow(self, forward: list[Any], backward: list[Any], upload: None) -> bool:
        return True

    def create_product_check(self, seed: int) -> ProductCheck:
        return ProductCheck(self.layout, self._config, self._context.replica, seed)

    def judge_products(self, worker_id: int, violations: Sequence[str | None]) -> bool:
        return True

    def end_attempt(self, clean_microbatches: set[int]) -> None:
        """There is no baseline to update."""

    def get_convictions(self) -> list[Conviction]:
        return []

    def get_peak_evidence(self) -> dict[int, tuple[str, float]]:
        return {}

    def forget_worker(self, worker_id: int) -> None:
        """There is no state for a worker."""

    def encode_state(self) -> bytes:
        return b""
