"""A Llama model in plain PyTorch, with five designs of the boundaries between its stages.

plain     The whole residual stream crosses each boundary.
subspace  Subspace Networks (arXiv 2506.01260), in the basis of the subspace: the layers write only
          the first channels, and the others hold a frozen embedding of the token.
resbm     ResBM (arXiv 2604.11947): the skip connection is truncated and padded with zeros. A
          two-layer encoder follows the last MLP, and a decoder precedes the next attention.
mapl      MAPL (arXiv 2606.05484): a learned orthonormal projection for each boundary, and a learned
          low-rank embedding of the token that each stage adds to its input and subtracts again.
slice     The first channels cross the boundary. Each stage fills the others from its own low-rank
          embedding of the token.

The published designs are simplified: see journal/narrow-boundaries.md.
"""

import math
from dataclasses import dataclass

import torch
from torch import Tensor
from torch.nn import functional

DESIGNS = ("plain", "subspace", "resbm", "mapl", "slice")
STANDARD_DEVIATION = 0.02
HEAD_SIZE = 32
VOCABULARY_SIZE = 4096
Parameters = dict[str, Tensor]


@dataclass(frozen=True)
class Shape:
    design: str
    hidden_size: int
    hand_off_size: int
    anchor_size: int
    stage_count: int
    layers_per_stage: int

    def __post_init__(self) -> None:
        if self.design not in DESIGNS:
            raise ValueError(f"design ({self.design}) must be one of {DESIGNS}")


def create_parameters(shape: Shape) -> Parameters:
    """Return stacked parameters. Muon updates those with `matrix` in their name."""
    size, narrow_size, stage_count = shape.hidden_size, shape.hand_off_size, shape.stage_count
    layer_count, mlp_size = stage_count * shape.layers_per_stage, round(size * 43 / 256) * 16
    output_deviation = STANDARD_DEVIATION / math.sqrt(2 * layer_count)

    def draw_normal(*sizes: int, deviation: float = STANDARD_DEVIATION) -> Tensor:
        return torch.randn(sizes) * deviation

    def draw_orthonormal(row_count: int, column_count: int) -> Tensor:
        matrices = [torch.empty(row_count, column_count) for _ in range(stage_count)]
        return torch.stack([torch.nn.init.orthogonal_(matrix) for matrix in matrices])

    parameters = {
        "embedding": draw_normal(VOCABULARY_SIZE, size),
        "head": draw_normal(VOCABULARY_SIZE, size),
        "final_gain": torch.ones(size),
        "layer.attention_gain": torch.ones(layer_count, size),
        "layer.mlp_gain": torch.ones(layer_count, size),
        "layer.query_key_value_matrix": draw_normal(layer_count, 3, size, size),
        "layer.gate_up_matrix": draw_normal(layer_count, 2, mlp_size, size),
        "layer.attention_output_matrix": draw_normal(
            layer_count, size, size, deviation=output_deviation
        ),
        "layer.mlp_output_matrix": draw_normal(
            layer_count, size, mlp_size, deviation=output_deviation
        ),
    }
    if shape.design == "subspace":
        parameters["frozen_embedding"] = parameters["embedding"][:, narrow_size:].clone()
        parameters["embedding"] = parameters["embedding"][:, :narrow_size].clone()
    if shape.design == "resbm":
        inner_size = max(size // 4, narrow_size)
        parameters["stage.encoder_matrix"] = draw_orthonormal(inner_size, size)
        parameters["stage.second_encoder_matrix"] = draw_orthonormal(narrow_size, inner_size)
        parameters["stage.decoder_matrix"] = draw_orthonormal(inner_size, narrow_size)
        parameters["stage.second_decoder_matrix"] = draw_orthonormal(size, inner_size)
    if shape.design in ("mapl", "slice"):
        filled_size = size if shape.design == "mapl" else size - narrow_size
        parameters["stage.anchor_table"] = draw_normal(
            stage_count, VOCABULARY_SIZE, shape.anchor_size
        )
        basis_name = "frozen_basis" if shape.design == "mapl" else "basis_matrix"
        parameters[f"stage.{basis_name}"] = draw_orthonormal(filled_size, shape.anchor_size)
    if shape.design == "mapl":
        # Equal projections start the model with an identity path through all stages.
        projection = draw_orthonormal(narrow_size, size)[0]
        parameters["stage.orthonormal_matrix"] = projection.repeat(stage_count, 1, 1)
    return parameters


def normalize_rows(hidden: Tensor, gain: Tensor) -> Tensor:
    return functional.rms_norm(hidden.float(), gain.shape, gain, 1e-6)


def run_attention(layer: Parameters, hidden: Tensor, rotation: Tensor) -> Tensor:
    normalized = normalize_rows(hidden, layer["attention_gain"])
    heads = functional.linear(normalized, layer["query_key_value_matrix"].flatten(0, 1))
    queries, keys, values = heads.unflatten(-1, (3, -1, HEAD_SIZE)).permute(2, 0, 3, 1, 4)

    def rotate_heads(heads: Tensor) -> Tensor:
        first, second, (cosines, sines) = *heads.chunk(2, -1), rotation
        halves = first * cosines - second * sines, second * cosines + first * sines
        return torch.cat(halves, -1).to(heads.dtype)

    queries, keys = rotate_heads(queries), rotate_heads(keys)
    if hidden.is_cuda:
        attended = functional.scaled_dot_product_attention(queries, keys, values, is_causal=True)
    else:  # The fused bfloat16 kernel of the CPU would take half of a step.
        scores = (queries @ keys.mT).float() * HEAD_SIZE**-0.5
        mask = torch.full(scores.shape[-2:], -1e9).triu(1)
        attended = (scores + mask).softmax(-1).to(values.dtype) @ values
    return functional.linear(attended.transpose(1, 2).flatten(2), layer["attention_output_matrix"])


def run_mlp(layer: Parameters, hidden: Tensor) -> Tensor:
    normalized = normalize_rows(hidden, layer["mlp_gain"])
    gate, up = functional.linear(normalized, layer["gate_up_matrix"].flatten(0, 1)).chunk(2, -1)
    return functional.linear(functional.silu(gate) * up, layer["mlp_output_matrix"])


def compute_head_loss(hidden: Tensor, gain: Tensor, head: Tensor, labels: Tensor) -> Tensor:
    logits = functional.linear(normalize_rows(hidden, gain), head)
    return functional.cross_entropy(logits.flatten(0, 1).float(), labels.flatten())


def select_group(parameters: Parameters, prefix: str) -> list[Parameters]:
    """Return the parameters of each layer, or of each stage."""
    names = [name for name in parameters if name.startswith(prefix)]
    keys = [name.removeprefix(prefix) for name in names]
    rows = zip(*(parameters[name].unbind() for name in names), strict=True)
    return [dict(zip(keys, row, strict=True)) for row in rows]


class Model:
    def __init__(self, shape: Shape, sequence_length: int, device: str, compiles: bool) -> None:
        self.shape = shape
        self.parameters = {
            name: tensor.to(device).requires_grad_("frozen" not in name)
            for name, tensor in create_parameters(shape).items()
        }
        frequencies = 10_000 ** -(torch.arange(0, HEAD_SIZE, 2) / HEAD_SIZE)
        angles = torch.arange(sequence_length)[:, None] * frequencies
        self._rotation = torch.stack((angles.cos(), angles.sin())).to(device)
        self._run_attention, self._run_mlp, self._compute_head_loss = (
            torch.compile(function, dynamic=False, disable=not compiles)
            for function in (run_attention, run_mlp, compute_head_loss)
        )

    def compute_loss(self, samples: Tensor) -> Tensor:
        """Return the mean loss of `samples` [batch, tokens + 1]."""
        parameters, shape, tokens = self.parameters, self.shape, samples[:, :-1]
        layers, stages = select_group(parameters, "layer."), select_group(parameters, "stage.")
        hidden = functional.embedding(tokens, parameters["embedding"])
        if shape.design == "subspace":
            frozen = functional.embedding(tokens, parameters["frozen_embedding"])
            hidden = torch.cat((hidden, frozen), -1)
        anchor = hidden
        with torch.autocast(samples.device.type, torch.bfloat16, cache_enabled=False):
            for index, layer in enumerate(layers):
                stage_index, offset = divmod(index, shape.layers_per_stage)
                attention_input = hidden
                if stages and stage_index and not offset:
                    hidden, attention_input, anchor = self._cross_boundary(
                        stages[stage_index], tokens, hidden, anchor
                    )
                update = self._run_attention(layer, attention_input, self._rotation)
                hidden = hidden + self._restrict_update(update)
                update = self._run_mlp(layer, hidden)
                is_sent = offset + 1 == shape.layers_per_stage and index + 1 < len(layers)
                if shape.design == "resbm" and is_sent:
                    update = self._pad(apply_coder(stages[stage_index], "encoder", update))
                hidden = hidden + self._restrict_update(update)
            head = parameters["final_gain"], parameters["head"]
            return self._compute_head_loss(hidden, *head, samples[:, 1:].contiguous())

    def _cross_boundary(
        self, stage: Parameters, tokens: Tensor, hidden: Tensor, last_anchor: Tensor
    ) -> tuple[Tensor, Tensor, Tensor]:
        """Return the next stage's residual stream, its attention's input, and its anchor."""
        hand_off = hidden[..., : self.shape.hand_off_size]
        if self.shape.design == "resbm":
            return self._pad(hand_off), apply_coder(stage, "decoder", hand_off).float(), last_anchor
        basis = stage.get("frozen_basis", stage.get("basis_matrix"))
        anchor = functional.linear(functional.embedding(tokens, stage["anchor_table"]), basis)
        if self.shape.design == "slice":
            hidden = torch.cat((hand_off, anchor.float()), -1)
        else:
            projection = stage["orthonormal_matrix"]
            hidden = (functional.linear(hidden - last_anchor, projection) @ projection).float()
            hidden = hidden + anchor
        return hidden, hidden, anchor

    def _restrict_update(self, update: Tensor) -> Tensor:
        if self.shape.design != "subspace":
            return update
        return self._pad(update[..., : self.shape.hand_off_size])

    def _pad(self, hand_off: Tensor) -> Tensor:
        return functional.pad(hand_off, (0, self.shape.hidden_size - self.shape.hand_off_size))


def apply_coder(stage: Parameters, name: str, values: Tensor) -> Tensor:
    inner = functional.silu(functional.linear(values, stage[f"{name}_matrix"]))
    return functional.linear(2 * inner, stage[f"second_{name}_matrix"])
