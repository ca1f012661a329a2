"""Checks gradient products: the rotation sums that a worker sends in place of an upload.

A product has a few kilobytes at any model size, and no codec noise. It proves nothing about a later
upload, so it never admits a gradient. It only convicts a worker whose gradients are grossly wrong.
"""

from collections.abc import Sequence

import numpy as np
from torch import Tensor

from stagewise.codecs.floats import FLOAT_TYPES, decode_floats
from stagewise.codecs.hand_off import HandOffs
from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.parts import Buffer
from stagewise.protocol.worker import PRODUCT_FLOAT_TYPE
from stagewise.verification.checksum import (
    ARITHMETIC_ERROR,
    compute_cancellation,
    compute_hand_off_variance,
    find_gross_error,
)
from stagewise.verification.checksum_gradients import MAX_ENERGY
from stagewise.verification.checksum_hand_offs import BackwardSketch, Probes, sum_sketches
from stagewise.verification.checksum_rotation import RotationResidual

PRODUCT_MICROBATCH_COUNT = 2
"""The fewest microbatches that expose a repeated gradient."""


def list_product_subsets(microbatch_count: int) -> list[list[int]]:
    """Return the indices of the microbatches in each product: all of them, then each one alone.

    A worker that repeats its first gradient then fails all the others.
    """
    singles = [[index] for index in range(microbatch_count)]
    return [list(range(microbatch_count)), *singles] if microbatch_count > 1 else singles


class ProductCheck:
    """The probes of one share. The worker learns them, so no upload is checked on them."""

    def __init__(self, layout: StageLayout, config: RunConfig, replica: Tensor, seed: int) -> None:
        self._probes = Probes(layout, replica, seed)
        self._hand_off_variance = compute_hand_off_variance(layout, config.compression.hand_off)
        self.probe_count = self._probes.count
        self.multipliers = self._probes.vectors.sum(1)
        self._entries = np.triu_indices(self.probe_count, 1)
        self.payload_size = (len(self._entries[0]) + 1) * FLOAT_TYPES[PRODUCT_FLOAT_TYPE].itemsize

    def find_violations(
        self,
        forward: tuple[HandOffs, HandOffs],
        backward: tuple[HandOffs | None, HandOffs | None],
        payloads: Sequence[Buffer | None],
    ) -> list[str | None]:
        """Return the violation of each product that arrived.

        `forward` holds the share's inputs and outputs, and `backward` its output gradients and
        input gradients. `payloads` are in the order of `list_product_subsets`.
        """
        sketches = self._probes.sketch_backward(self._probes.sketch_forward(*forward), *backward)
        return [
            self._find_violation([sketches[index] for index in subset], payload)
            for subset, payload in zip(list_product_subsets(len(sketches)), payloads, strict=True)
            if payload is not None
        ]

    @np.errstate(all="ignore")
    def _find_violation(self, sketches: list[BackwardSketch], payload: Buffer) -> str | None:
        if len(payload) != self.payload_size:
            return f"a gradient product has {len(payload)} bytes, expected {self.payload_size}"
        values = decode_floats(payload, PRODUCT_FLOAT_TYPE).numpy().astype(np.float64)
        if not values @ values <= MAX_ENERGY:
            return "a gradient product is not finite, or too large to measure"
        rotation_sum = np.zeros((self.probe_count, self.probe_count))
        rotation_sum[self._entries] = values[:-1]
        share = sum_sketches(sketches)
        cancellation = compute_cancellation(share, len(sketches))
        variances = (cancellation * self._hand_off_variance, cancellation * ARITHMETIC_ERROR**2)
        rotation = RotationResidual(rotation_sum, values[-1] ** 2, share, *variances)
        violation = find_gross_error(rotation, rotation.fit_scale())
        return violation and f"in a gradient product, {violation}"
