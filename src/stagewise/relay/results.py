"""Decodes and checks a worker's reply to `Forward` or `Backward`. Pure."""

import math

from stagewise.codecs.errors import CodecError
from stagewise.codecs.stage import StageCodecs
from stagewise.protocol.relay import Results
from stagewise.protocol.worker import (
    DIGEST_SIZE,
    Backward,
    Forward,
    ResultFormat,
    Tensors,
    compute_checksum,
    compute_digest,
)
from stagewise.transport.host import Host
from stagewise.transport.inline import select_compute_host

# The approximate cost of decoding and inspecting one value of a hand-off or an upload.
MULTIPLICATIONS_PER_VALUE = 256
WRONG_CHECKSUM_DETAIL = "its results did not have the checksum that it had sent"


def select_hand_off_host(host: Host, codecs: StageCodecs) -> Host:
    model = codecs.layout.model
    value_count = model.sequence_length * model.hidden_size
    return select_compute_host(host, MULTIPLICATIONS_PER_VALUE * value_count)


def describe_wrong_sizes(sizes: list[int], expected: list[int]) -> str:
    return f"the payload sizes were {sizes[:8]}, and {expected[:8]} were expected"


def decode_results(codecs: StageCodecs, request: Forward | Backward, reply: Tensors) -> Results:
    """Return the payloads without their residual code, with their digests and magnitudes."""
    operands, reply_size = request.get_hand_offs(), reply.get_payload_size()
    try:
        payloads = _restore_payloads(codecs, request, reply.payloads)
    except CodecError as error:
        return Results([], [], [], [], reply_size, str(error))
    if request.result_format is ResultFormat.DIGEST:
        return Results([*operands], [*payloads], payloads, [math.inf] * len(payloads), reply_size)
    digests = list(map(compute_digest, payloads))
    if reply.checksum and reply.checksum != compute_checksum(digests):
        return Results([], [], [], [], reply_size, WRONG_CHECKSUM_DETAIL)
    codec = codecs.output if isinstance(request, Forward) else codecs.hand_off
    magnitudes = [float(codec.measure_magnitude(item)) if item else math.inf for item in payloads]
    return Results([*operands], [*payloads], digests, magnitudes, reply_size)


def _restore_payloads(
    codecs: StageCodecs, request: Forward | Backward, payloads: list[bytes]
) -> list[bytes]:
    if request.result_format is ResultFormat.RESIDUAL and codecs.residual is not None:
        payloads = codecs.residual.decompress(payloads, request.get_hand_offs())
    count, has_digests = len(request.microbatches), request.result_format is ResultFormat.DIGEST
    size = codecs.output_size if isinstance(request, Forward) else codecs.input_gradient_size
    expected = [DIGEST_SIZE if has_digests else size * bool(item) for item in payloads[:count]]
    expected += [size] * (count - len(expected))
    if (sizes := list(map(len, payloads))) != expected:
        raise CodecError(describe_wrong_sizes(sizes, expected))
    return payloads
