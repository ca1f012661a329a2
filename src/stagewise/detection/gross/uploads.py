"""Tests whether an upload is gross, with the checksum on public channels."""

import math
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np

from stagewise.codecs.floats import FLOAT_TYPES
from stagewise.codecs.stage import StageCodecs
from stagewise.detection.gross.hand_offs import has_gradient
from stagewise.detection.uploads.checksum import UploadChecksum, list_checkable_codecs
from stagewise.model.passes import FlatWeights
from stagewise.protocol.parts import Buffer
from stagewise.protocol.worker import Operands, UploadFormat, compute_digest, compute_operand_digest

PUBLIC_SEED = 0
MAX_SLOPE_DEVIATION, MAX_RELATIVE_RESIDUAL = 0.45, 0.7
MAX_STANDARD_ERROR = 100.0
"""A neighbour's operands can raise it until the fit depends on the machine, even in float64."""

ShareResults = tuple[Sequence[bytes], Sequence[bytes]]
"""The outputs and the input gradients that the worker of an upload has computed."""


class _PublicChecksum(UploadChecksum):
    _float_type = np.float64
    """In float32, a neighbour's terms that cancel would make the fit depend on the machine."""

    def compute_weight_digests(self) -> list[bytes]:
        return [compute_digest(item.ravel("K").view("u1").data) for item in self._weights.values()]


def hash_share(operands: Operands, results: ShareResults) -> Iterator[bytes]:
    """Yield the `share_digests` of `UploadTest.compute_test_digest`."""
    columns = operands.labels, operands.inputs, operands.output_gradients or [], *results
    for labels, *payloads in zip(*columns, strict=True):
        digests = list(map(compute_digest, payloads))
        yield from (compute_operand_digest(labels, *digests[:2]), *digests[2:])


class UploadTest:
    """Tests uploads on one version of the weights. Instances are immutable and thread-safe."""

    def __init__(self, codecs: StageCodecs, weights: FlatWeights | None) -> None:
        """Without `weights` or hand-offs, it finds only uploads that are zero or not finite."""
        self._codecs, self._checksum, self._weight_digests = codecs, None, []
        if weights is not None and not (codecs.layout.is_first and codecs.layout.is_last):
            self._checksum = _PublicChecksum(codecs, weights, PUBLIC_SEED)
            self._weight_digests = self._checksum.compute_weight_digests()

    def compute_test_digest(
        self, share_digests: Iterable[bytes], upload_format: UploadFormat
    ) -> bytes:
        """Return the hash of all that `is_gross` reads, apart from the upload.

        `share_digests` has three for each microbatch: those of its operands, its output and its
        input gradient.
        """
        parts = *self._weight_digests, *share_digests, msgspec.msgpack.encode(upload_format)
        return compute_digest(b"".join(parts))

    def has_changed_weights(self) -> bool:
        """Return whether the copied channels no longer have the digests of their creation."""
        checksum = self._checksum
        return checksum is not None and checksum.compute_weight_digests() != self._weight_digests

    def is_gross(
        self,
        operands: Operands,
        results: ShareResults,
        upload: Buffer,
        upload_format: UploadFormat,
        tolerance: float = 0.0,
    ) -> bool:
        """A fit without a signal is gross unless `tolerance` is positive."""
        codecs, gradients = self._codecs, operands.output_gradients or []
        codec = codecs.get_gradient_codec(upload_format.codec)
        norm = codec.measure_norm(upload, codec.measure_blocks(upload)) if upload else math.inf
        if not math.isfinite(norm):
            return True
        pairs = zip(operands.labels, gradients, strict=True)
        if not any(has_gradient(codecs, *pair) for pair in pairs):
            return False
        if not norm:
            return True
        outputs, input_gradients = results
        is_checkable = codec.name in (*FLOAT_TYPES, *list_checkable_codecs(codecs.layout))
        if self._checksum is None or not (is_checkable and all(outputs)):
            return False
        if not (codecs.layout.is_first or all(input_gradients)):
            return False
        decoder = codec.create_decoder(upload, upload_format.seed)
        fit = self._checksum.fit_slope(
            operands.inputs, outputs, gradients, input_gradients, decoder, codec.relative_error
        )
        excesses = (
            abs(fit.slope - 1) - MAX_SLOPE_DEVIATION,
            fit.relative_residual - MAX_RELATIVE_RESIDUAL,
            fit.standard_error / MAX_STANDARD_ERROR - 1,
        )
        if not all(map(math.isfinite, excesses)):
            return tolerance <= 0
        return max(excesses) > tolerance
