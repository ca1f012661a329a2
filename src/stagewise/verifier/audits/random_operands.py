"""Operands that no worker has chosen, for tasks outside the step."""

import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens


def draw_operands(codecs: StageCodecs, seed: int) -> tuple[bytes, bytes, bytes]:
    """Return the input, the labels and the output gradient of one microbatch."""
    layout, model = codecs.layout, codecs.layout.model
    generator = torch.Generator().manual_seed(seed)

    def draw_hand_off() -> bytes:
        values = torch.randn((1, model.sequence_length, model.hidden_size), generator=generator)
        return codecs.hand_off.encode(values)[0]

    def draw_tokens() -> bytes:
        tokens = torch.randint(
            model.vocabulary_size, (1, model.sequence_length), generator=generator
        )
        return encode_tokens(tokens.numpy())[0]

    return (
        draw_tokens() if layout.is_first else draw_hand_off(),
        draw_tokens() if layout.is_last else b"",
        b"" if layout.is_last else draw_hand_off(),
    )
