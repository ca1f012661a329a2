"""The hand-derived executor against float64 autograd."""

from unittest import mock

import pytest
import torch
from torch._subclasses import FakeTensorMode
from torch.utils._pytree import tree_map_only

from stagewise.config import ModelConfig
from stagewise.exact.reference import ReferenceBackend
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.model.memory import estimate_saved_bytes
from stagewise.model.parameters import FINAL_NORM_NAME, HEAD_NAME
from stagewise.model.passes import PreparedWeights, StagePasses, prepare_weights
from tests.exact.comparison import REFERENCE
from tests.model.stages import BATCH_SIZE, KEYS, Case, create_case

SHAPE = {"hidden_size": 32, "intermediate_size": 40, "vocabulary_size": 50, "sequence_length": 12}
GROUPED_MODEL = ModelConfig(stage_count=3, layer_count=5, key_value_head_count=2, **SHAPE)
UNALIGNED_MODEL = ModelConfig(
    hidden_size=102, head_count=3, key_value_head_count=1, intermediate_size=7, sequence_length=35
)
YARN = {"rotary_scaling_type": "yarn", "rotary_scaling_factor": 4.0, "rotary_original_length": 64}
QWEN_3_MODEL = ModelConfig(
    architecture="qwen3", head_size=20, key_value_head_count=2, **SHAPE, **YARN
)
LAYOUTS = {
    "first": create_layout(GROUPED_MODEL, 0),
    "middle": create_layout(GROUPED_MODEL, 1),
    "last": create_layout(GROUPED_MODEL, 2),
    "only": create_layout(ModelConfig(stage_count=1, layer_count=2, **SHAPE), 0),
    "aligned": create_layout(ModelConfig(), 15),
    "unaligned": create_layout(UNALIGNED_MODEL, 1),
    "qwen2": create_layout(ModelConfig(architecture="qwen2", key_value_head_count=2, **SHAPE), 1),
    "qwen3": create_layout(QWEN_3_MODEL, 1),
    "embedding": create_layout(ModelConfig(stage_count=2, stage_layer_counts=(0, 16), **SHAPE), 0),
    "head": create_layout(ModelConfig(stage_count=2, stage_layer_counts=(16, 0), **SHAPE), 1),
    "chunked": create_layout(ModelConfig(vocabulary_size=4200, sequence_length=70), 15),
}
DEVICES = [
    "cpu",
    *(["cuda"] if torch.cuda.is_available() else []),
    *(["mps"] if torch.backends.mps.is_available() else []),
]


@pytest.fixture(params=[0, 3, 100])
def max_saved_count(request):
    return request.param


@pytest.fixture(params=LAYOUTS)
def case(request, max_saved_count, monkeypatch):
    layout = LAYOUTS[request.param]
    max_saved_bytes = max_saved_count * estimate_saved_bytes(layout)
    monkeypatch.setattr("stagewise.model.executor.MAX_SAVED_BYTES", max_saved_bytes)
    return create_case(layout)


def assert_close(actual, expected, tolerance=1e-3, device="cpu"):
    if expected is None:
        assert actual is None
        return
    assert (actual.dtype, actual.device.type) == (torch.float32, device)
    assert actual.shape == expected.shape
    assert (actual.cpu() - expected).norm() <= tolerance * expected.norm()


@pytest.mark.parametrize("device", DEVICES)
def test_all_passes_match_autograd(case, device):
    keys = list(range(BATCH_SIZE))
    executor = case.create_executor(device)
    outputs, input_gradients, weight_gradient = case.run_autograd(keys)
    assert_close(case.run_forward(executor, keys), outputs, device=device)
    assert_close(case.run_backward(executor, keys), input_gradients, device=device)
    actual = case.layout.split(executor.compute_weight_gradient(keys).cpu())
    for name, expected in case.layout.split(weight_gradient).items():
        assert_close(actual[name], expected)


def test_saturated_softmax_cancels_the_quantization_error_of_the_query_gradient():
    layout, generator = create_layout(ModelConfig(), 1), torch.Generator().manual_seed(0)
    weights = create_initial_weights(layout, 0)
    # Each token then attends almost only to itself.
    for name in ("q_proj", "k_proj"):
        layout.split(weights)[f"model.layers.1.self_attn.{name}.weight"].copy_(5 * torch.eye(64))
    inputs, gradients = torch.randn(2, 1, 64, 64, generator=generator).sign()
    case = Case(layout, weights, inputs, torch.zeros(1, 64, dtype=torch.int64), gradients)
    executor = case.create_executor()
    case.run_forward(executor, [0])
    case.run_backward(executor, [0])
    expected = case.run_autograd([0])[2]
    errors = layout.split(executor.compute_weight_gradient([0]) - expected)
    value_gradient = layout.split(expected)["model.layers.1.self_attn.v_proj.weight"]
    assert errors["model.layers.1.self_attn.q_proj.weight"].norm() < 1e-7 * value_gradient.norm()


@pytest.mark.parametrize("name", ["middle", "last"])
def test_reference_backend_keeps_operands_on_one_device(name):
    """Fake tensors have no values, but refuse mixed devices as an accelerator does."""
    case, backend = create_case(LAYOUTS[name]), ReferenceBackend(torch.device("meta"))
    values = prepare_weights(case.layout, REFERENCE, case.weights).values
    labels, gradients = (case.labels, None) if name == "last" else (None, case.output_gradients)
    with FakeTensorMode(allow_non_fake_inputs=True):
        values = tree_map_only(torch.Tensor, backend.import_tensor, values)
        weights = PreparedWeights(case.layout, backend, values)
        passes, total = StagePasses(case.layout, backend), backend.import_tensor(case.weights)
        outputs = passes.run_forward(weights, KEYS, case.inputs, labels)
        input_gradients = passes.run_backward(
            weights, KEYS, gradients, flat_total=total, is_final=True
        )
    for result in (outputs, input_gradients):
        assert (result.device.type, result.dtype) == ("meta", torch.float32)


def test_many_small_probabilities_and_a_common_component_of_the_head_add_no_bias():
    layout = create_layout(ModelConfig(vocabulary_size=4096, sequence_length=16), 15)
    case = create_case(layout)
    case.inputs[..., 0] = 64.0
    head = layout.split(case.weights)[HEAD_NAME]
    head[4:2048, 0], head[2048:, 0] = -1.375, -4.0
    head[:, 1:] += 4.0
    case.labels %= 4
    executor = case.create_executor()
    case.run_forward(executor, KEYS)
    _, input_gradients, weight_gradient = case.run_autograd(KEYS)
    assert_close(case.run_backward(executor, KEYS), input_gradients)
    flats = (executor.compute_weight_gradient(KEYS), weight_gradient)
    assert_close(*(layout.split(flat)[FINAL_NORM_NAME] for flat in flats))


def test_sequence_of_4096_tokens_matches_autograd():
    model = ModelConfig(hidden_size=32, head_count=2, key_value_head_count=1, sequence_length=4096)
    case = create_case(create_layout(model, 1))
    executor, (outputs, input_gradients, flat) = case.create_executor(), case.run_autograd([0])
    assert_close(case.run_forward(executor, [0]), outputs)
    assert_close(case.run_backward(executor, [0]), input_gradients)
    actual = case.layout.split(executor.compute_weight_gradient([0]))
    for name, expected in case.layout.split(flat).items():
        assert_close(actual[name], expected)


def test_each_pass_can_batch_keys_differently(case):
    executor = case.create_executor()
    for keys in ([0, 1, 2], [4, 3]):
        case.run_forward(executor, keys)
    for keys in ([3, 0], [1, 2], [4], [2, 1, 4]):
        assert_close(case.run_backward(executor, keys), case.run_autograd(keys)[1])
    for keys in ([0], [4, 0, 2], [0, 1, 2, 3, 4], [4, 0, 2]):
        assert_close(executor.compute_weight_gradient(keys), case.run_autograd(keys)[2])


def test_non_finite_microbatch_does_not_affect_other_keys(case):
    expected = case.run_autograd([0, 2])[2]
    case.output_gradients[1] = torch.nan
    if not case.layout.is_first:
        case.inputs[1] = torch.nan
    executor = case.create_executor()
    case.run_forward(executor, [0, 1, 2])
    case.run_backward(executor, [0, 1, 2])
    assert_close(executor.compute_weight_gradient([0, 2]), expected)


def test_non_finite_forward_pass_makes_every_value_of_its_passes_nan():
    case = create_case(LAYOUTS["middle"])
    case.inputs[1, -1, 0] = torch.inf
    executor = case.create_executor()
    for results in (case.run_forward(executor, [0, 1]), case.run_backward(executor, [0, 1])):
        assert results[0].isfinite().all() and results[1].isnan().all()
    assert executor.compute_weight_gradient([0, 1]).isnan().all()
    case.inputs[1] = case.inputs[0]
    case.run_forward(executor, [1])
    case.run_backward(executor, [1])
    assert executor.compute_weight_gradient([0, 1]).isfinite().all()


def test_repeated_forward_replaces_the_key_and_invalidates_its_backward(case):
    executor = case.create_executor()
    case.run_forward(executor, [0, 1])
    case.run_backward(executor, [0, 1])
    case.inputs[0] = case.inputs[3]
    case.run_forward(executor, [0])
    with pytest.raises(KeyError, match="key 0 has no backward pass"):
        executor.compute_weight_gradient([0, 1])
    case.run_backward(executor, [0])
    assert_close(executor.compute_weight_gradient([0, 1]), case.run_autograd([0, 1])[2])


@pytest.mark.parametrize("change", ["none", "dropped key", "repeated key"])
def test_partial_sum_does_not_change_the_weight_gradient(case, change):
    executor, keys = case.create_executor(), list(range(BATCH_SIZE))
    case.run_forward(executor, keys)
    case.run_backward(executor, keys)
    executor.add_weight_gradient([0, 1])
    executor.add_weight_gradient([1, 2])
    if change == "dropped key":
        keys.remove(1)
    elif change == "repeated key":
        case.inputs[1], case.output_gradients[1] = case.inputs[4], case.output_gradients[4]
        case.run_forward(executor, [1])
        case.run_backward(executor, [1])
    for _ in range(2):
        assert_close(executor.compute_weight_gradient(keys), case.run_autograd(keys)[2])


def test_weight_gradient_of_all_keys_repeats_no_pass(case, monkeypatch):
    executor, keys = case.create_executor(), list(range(BATCH_SIZE))
    for key in keys:
        case.run_forward(executor, [key])
    case.run_backward(executor, keys)
    monkeypatch.delattr("stagewise.model.passes.StagePasses.run_forward")
    assert_close(executor.compute_weight_gradient(keys), case.run_autograd(keys)[2])


def test_siblings_share_the_limit_of_saved_microbatches():
    case = create_case(LAYOUTS["middle"])
    first = case.create_executor()
    first.max_saved_count = 2
    second = first.create_sibling()
    second.load_weights(case.weights)

    def count_repeated_passes(executor):
        for key in (0, 1):
            case.run_forward(executor, [key])
        with mock.patch.object(
            StagePasses, "run_forward", autospec=True, side_effect=StagePasses.run_forward
        ) as run_forward:
            case.run_backward(executor, [0])
        return run_forward.call_count

    assert [count_repeated_passes(first), count_repeated_passes(second)] == [0, 1]
    del first
    assert count_repeated_passes(second) == 0


def test_backward_pass_directly_after_its_forward_pass_does_not_repeat_it(case, monkeypatch):
    case.run_forward(executor := case.create_executor(), [0])
    monkeypatch.delattr("stagewise.model.passes.StagePasses.run_forward")
    assert_close(case.run_backward(executor, [0]), case.run_autograd([0])[1])


@pytest.mark.parametrize("uses_reference_backend", [False, True])
def test_prepared_weights_are_independent_of_the_flat_vector(uses_reference_backend):
    case = create_case(LAYOUTS["only"])
    executor = case.create_executor("cpu", uses_reference_backend)
    expected, prepared = case.run_forward(executor, [0]), executor.prepare_weights(case.weights)
    case.weights.zero_()
    (sibling := executor.create_sibling()).load_weights(prepared)
    assert torch.equal(case.run_forward(sibling, [0]), expected)
    with pytest.raises(ValueError, match="another back end or stage"):
        StageExecutor(case.layout, "cpu", not uses_reference_backend).load_weights(prepared)


@pytest.mark.parametrize("token_id", [-1, 50])
@pytest.mark.parametrize("name", ["inputs", "labels"])
def test_token_ids_outside_the_vocabulary_are_rejected(name, token_id):
    case = create_case(LAYOUTS["only"])
    getattr(case, name)[0, 3] = token_id
    with pytest.raises(ValueError, match=rf"{name} must be token ids in \[0, 50\)"):
        case.run_forward(case.create_executor(), [0])


def test_arguments_are_not_modified_and_results_are_not_retained(case):
    executor = case.create_executor()
    arguments = [case.inputs, case.labels, case.output_gradients, case.weights]
    copies = [argument.clone() for argument in arguments]
    keys = list(range(BATCH_SIZE))
    executor.run_forward(keys, case.inputs, case.labels).zero_()
    input_gradients = executor.run_backward(keys, case.output_gradients)
    if input_gradients is not None:
        input_gradients.zero_()
    executor.compute_weight_gradient(keys).zero_()
    assert all(map(torch.equal, arguments, copies))
    assert_close(executor.compute_weight_gradient(keys), case.run_autograd(keys)[2])


def test_clear_releases_saved_tensors(case):
    executor = case.create_executor()
    case.run_forward(executor, [0])
    executor.clear()
    with pytest.raises(KeyError, match="key 0 has no forward pass"):
        case.run_backward(executor, [0])
    assert not executor.compute_weight_gradient([]).any()


def test_invalid_arguments_are_rejected(case):
    with pytest.raises(RuntimeError, match="load_weights"):
        case.run_forward(StageExecutor(case.layout), [0])
    with pytest.raises(ValueError, match="inputs must have shape"):
        case.create_executor().run_forward([0], case.inputs, case.labels)
    with pytest.raises(ValueError, match="keys must be distinct"):
        case.run_forward(case.create_executor(), [0, 0])
    with pytest.raises(ValueError, match="parameters"):
        case.create_executor().load_weights(case.weights[1:])


@pytest.mark.parametrize("magnitude", [0, 1e-20, 5e-6])
def test_gradient_of_a_tiny_first_token_is_damped_as_in_the_reference(magnitude):
    layout, generator = LAYOUTS["middle"], torch.Generator().manual_seed(0)
    inputs, output_gradients = torch.randn(2, 1, 12, 32, generator=generator)
    inputs[:, 0] *= magnitude
    case = Case(
        layout,
        create_initial_weights(layout, 0),
        inputs,
        torch.zeros(inputs.shape[:2], dtype=torch.int64),
        output_gradients,
    )
    case.run_forward(executor := case.create_executor(), [0])
    gradient = case.run_backward(executor, [0])[0, 0]
    assert (gradient - case.run_autograd([0])[1][0, 0]).norm() < 1e-3 * gradient.norm()
    assert torch.allclose(gradient, output_gradients[0, 0]) == (magnitude < 1e-10)
