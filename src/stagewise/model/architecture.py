"""Composes a stage from blocks. Its parameters and its three passes follow from them."""

from stagewise.config import ModelConfig
from stagewise.model.blocks import (
    Attention,
    BiasedLinear,
    Block,
    Embedding,
    HeadLoss,
    Linear,
    Norm,
    QueryKeyNorm,
    ResidualBranch,
    Sequential,
    Swiglu,
)
from stagewise.model.parameters import EMBEDDING_NAME, FINAL_NORM_NAME, HEAD_NAME, Parameter, Role


def create_stage_block(model: ModelConfig, stage_index: int, layer_indices: range) -> Block:
    blocks = [_create_layer(model, f"model.layers.{index}") for index in layer_indices]
    shape = (model.vocabulary_size, model.hidden_size)
    if stage_index == 0:
        blocks.insert(0, Embedding(Parameter(EMBEDDING_NAME, Role.EMBEDDING, shape)))
    if stage_index == model.stage_count - 1:
        head = HeadLoss(Parameter(HEAD_NAME, Role.HEAD, shape), model.sequence_length)
        blocks += (_create_norm(model, FINAL_NORM_NAME), head)
    return Sequential(*blocks)


def get_head_size(model: ModelConfig) -> int:
    return model.head_size or model.hidden_size // model.head_count


def get_key_value_head_count(model: ModelConfig) -> int:
    return model.key_value_head_count or model.head_count


def _create_norm(model: ModelConfig, name: str) -> Norm:
    return Norm(Parameter(name, Role.NORM_GAIN, (model.hidden_size,)), model.norm_epsilon)


def _create_layer(model: ModelConfig, prefix: str) -> Block:
    query_size = model.head_count * get_head_size(model)
    key_value_size = get_key_value_head_count(model) * get_head_size(model)

    def describe_input(name: str, size: int) -> Parameter:
        shape = (size, model.hidden_size)
        return Parameter(f"{prefix}.{name}.weight", Role.INPUT_PROJECTION, shape)

    def describe_output(name: str, size: int) -> Parameter:
        shape = (model.hidden_size, size)
        return Parameter(f"{prefix}.{name}.weight", Role.OUTPUT_PROJECTION, shape)

    def describe_bias(name: str, size: int) -> Parameter:
        return Parameter(f"{prefix}.{name}.bias", Role.BIAS, (size,))

    def create_head_norm(name: str) -> Norm:
        gain = Parameter(f"{prefix}.{name}.weight", Role.HEAD_NORM_GAIN, (get_head_size(model),))
        return Norm(gain, model.norm_epsilon)

    names = ("self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj")
    sizes = (query_size, key_value_size, key_value_size)
    projection = Linear(*map(describe_input, names, sizes))
    query_key_value: Block = projection
    if model.architecture == "qwen2":
        query_key_value = BiasedLinear(projection, *map(describe_bias, names, sizes))
    elif model.architecture == "qwen3":
        norms = create_head_norm("self_attn.q_norm"), create_head_norm("self_attn.k_norm")
        query_key_value = Sequential(projection, QueryKeyNorm(*norms, sizes))
    gate_up = Linear(
        describe_input("mlp.gate_proj", model.intermediate_size),
        describe_input("mlp.up_proj", model.intermediate_size),
    )
    return Sequential(
        ResidualBranch(
            _create_norm(model, f"{prefix}.input_layernorm.weight"),
            Sequential(query_key_value, Attention()),
            Linear(describe_output("self_attn.o_proj", query_size)),
        ),
        ResidualBranch(
            _create_norm(model, f"{prefix}.post_attention_layernorm.weight"),
            Sequential(gate_up, Swiglu()),
            Linear(describe_output("mlp.down_proj", model.intermediate_size)),
        ),
    )
