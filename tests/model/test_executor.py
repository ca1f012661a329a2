"""The hand-derived executor against autograd."""

from dataclasses import dataclass

import pytest
import torch
from torch import Tensor
from torch._subclasses import FakeTensorMode

from stagewise.config import ModelConfig
from stagewise.model import attention, cpu_operations
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.memory import estimate_saved_bytes
from stagewise.model.reference import run_stage

BATCH_SIZE = 5
SHAPE = {"hidden_size": 32, "intermediate_size": 40, "vocabulary_size": 50, "sequence_length": 12}
GROUPED_MODEL = ModelConfig(stage_count=3, layer_count=5, key_value_head_count=2, **SHAPE)
UNALIGNED_MODEL = ModelConfig(
    hidden_size=102, head_count=3, key_value_head_count=1, intermediate_size=7, sequence_length=35
)
LAYOUTS = {
    "first": create_layout(GROUPED_MODEL, 0),
    "middle": create_layout(GROUPED_MODEL, 1),
    "last": create_layout(GROUPED_MODEL, 2),
    "only": create_layout(ModelConfig(stage_count=1, layer_count=2, **SHAPE), 0),
    "aligned": create_layout(ModelConfig(), 15),
    "unaligned": create_layout(UNALIGNED_MODEL, 1),
}
DEVICES = [
    "cpu",
    *(["cuda"] if torch.cuda.is_available() else []),
    *(["mps"] if torch.backends.mps.is_available() else []),
]


@dataclass
class Case:
    """Random arguments for one stage. The key of a microbatch is its batch index."""

    layout: StageLayout
    weights: Tensor
    inputs: Tensor
    labels: Tensor
    output_gradients: Tensor

    def create_executor(self, device="cpu"):
        executor = StageExecutor(self.layout, device)
        executor.load_weights(self.weights)
        return executor

    def run_forward(self, executor, keys):
        labels = self.labels[keys] if self.layout.is_last else None
        return executor.run_forward(keys, self.inputs[keys], labels)

    def run_backward(self, executor, keys):
        gradients = None if self.layout.is_last else self.output_gradients[keys]
        return executor.run_backward(keys, gradients)

    def run_autograd(self, keys):
        weights = self.weights.clone().requires_grad_()
        inputs = self.inputs[keys].requires_grad_(not self.layout.is_first)
        outputs = run_stage(self.layout, self.layout.split(weights), inputs, self.labels[keys])
        if self.layout.is_last:
            outputs.mean(1).sum().backward()
        else:
            outputs.backward(self.output_gradients[keys])
        return outputs.detach(), inputs.grad, weights.grad


@pytest.fixture(params=["cpu_kernels", "torch"], autouse=True)
def select_cpu_operations(request, monkeypatch):
    if request.param == "torch":
        monkeypatch.setattr(cpu_operations, "MAX_MATRIX_SIZE", 0)
        monkeypatch.setattr(attention, "QUERY_CHUNK_SIZE", 16)


@pytest.fixture(params=[0, 3, 100])
def max_saved_count(request):
    return request.param


@pytest.fixture(params=LAYOUTS)
def case(request, max_saved_count, monkeypatch):
    layout = LAYOUTS[request.param]
    max_saved_bytes = max_saved_count * estimate_saved_bytes(layout)
    monkeypatch.setattr("stagewise.model.executor.MAX_SAVED_BYTES", max_saved_bytes)
    model = layout.model
    generator = torch.Generator().manual_seed(0)
    weights = create_initial_weights(layout, 0)
    weights += 0.15 * torch.randn(weights.shape, generator=generator)
    shape = (2, BATCH_SIZE, model.sequence_length)
    token_ids, labels = torch.randint(model.vocabulary_size, shape, generator=generator)
    hidden, gradients = torch.randn(*shape, model.hidden_size, generator=generator)
    return Case(layout, weights, token_ids if layout.is_first else hidden, labels, gradients)


def assert_close(actual, expected, tolerance=1e-5):
    if expected is None:
        assert actual is None
        return
    assert (actual.dtype, actual.device.type) == (torch.float32, "cpu")
    assert actual.shape == expected.shape
    assert (actual - expected).norm() <= tolerance * expected.norm()


@pytest.mark.parametrize("device", DEVICES)
def test_all_passes_match_autograd(case, device):
    keys = list(range(BATCH_SIZE))
    executor = case.create_executor(device)
    outputs, input_gradients, weight_gradient = case.run_autograd(keys)
    assert_close(case.run_forward(executor, keys), outputs)
    assert_close(case.run_backward(executor, keys), input_gradients)
    actual = case.layout.split(executor.compute_weight_gradient(keys).cpu())
    for name, expected in case.layout.split(weight_gradient).items():
        assert_close(actual[name], expected)


def test_query_gradient_is_accurate_under_a_saturated_softmax():
    layout, generator = create_layout(ModelConfig(), 1), torch.Generator().manual_seed(0)
    weights = create_initial_weights(layout, 0)
    # Each token then attends almost only to itself.
    for name in ("q_proj", "k_proj"):
        layout.split(weights)[f"model.layers.1.self_attn.{name}.weight"].copy_(5 * torch.eye(64))
    inputs, gradients = torch.randn(2, 1, 64, 64, generator=generator).sign()
    case = Case(layout, weights, inputs, torch.zeros(1), gradients)
    executor = case.create_executor()
    case.run_forward(executor, [0])
    case.run_backward(executor, [0])
    exact = Case(layout, weights.double(), inputs.double(), case.labels, gradients.double())
    actual, expected = (
        layout.split(flat)["model.layers.1.self_attn.q_proj.weight"]
        for flat in (executor.compute_weight_gradient([0]), exact.run_autograd([0])[2])
    )
    assert_close(actual, expected, 1e-4)


def test_accelerator_path_keeps_operands_on_one_device_and_returns_results_to_the_cpu(case):
    """Fake tensors have no values, but refuse mixed devices as an accelerator does."""
    with FakeTensorMode(allow_non_fake_inputs=True):
        executor = StageExecutor(case.layout, "meta")
        executor.load_weights(case.weights)
        results = [case.run_forward(executor, [0, 1]), case.run_backward(executor, [1, 0])]
        assert executor.compute_weight_gradient([0, 1]).device.type == "meta"
    for result in results:
        assert result is None or (result.device.type, result.dtype) == ("cpu", torch.float32)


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


@pytest.mark.parametrize("change", ["none", "dropped key", "repeated key", "group gradient"])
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
    elif change == "group gradient":
        assert_close(next(executor.compute_group_gradients([[3]])), case.run_autograd([3])[2])
    for _ in range(2):
        assert_close(executor.compute_weight_gradient(keys), case.run_autograd(keys)[2])


def test_weight_gradient_of_all_keys_repeats_no_pass(case, monkeypatch):
    executor, keys = case.create_executor(), list(range(BATCH_SIZE))
    for key in keys:
        case.run_forward(executor, [key])
    case.run_backward(executor, keys)
    monkeypatch.delattr("stagewise.model.passes.StagePasses.run_forward")
    assert_close(executor.compute_weight_gradient(keys), case.run_autograd(keys)[2])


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


def test_begin_attempt_releases_saved_tensors(case):
    executor = case.create_executor()
    case.run_forward(executor, [0])
    executor.begin_attempt(step=3, attempt_number=7)
    assert (executor.step, executor.attempt_number) == (3, 7)
    with pytest.raises(KeyError, match="key 0 has no forward pass"):
        case.run_backward(executor, [0])
    assert not executor.compute_weight_gradient([]).any()


def test_invalid_arguments_are_rejected(case):
    with pytest.raises(RuntimeError, match="load_weights"):
        case.run_forward(StageExecutor(case.layout), [0])
    with pytest.raises(ValueError, match="inputs must have shape"):
        case.create_executor().run_forward([0], case.inputs, case.labels)
    with pytest.raises(ValueError, match="parameters"):
        case.create_executor().load_weights(case.weights[1:])


@pytest.mark.parametrize("magnitude", [0, 1e-20, 5e-6])
def test_gradient_of_a_tiny_first_token_is_damped_as_in_the_reference(magnitude):
    layout, generator = LAYOUTS["middle"], torch.Generator().manual_seed(0)
    inputs, output_gradients = torch.randn(2, 1, 12, 32, generator=generator)
    inputs[:, 0] *= magnitude
    case = Case(layout, create_initial_weights(layout, 0), inputs, inputs, output_gradients)
    case.run_forward(executor := case.create_executor(), [0])
    gradient = case.run_backward(executor, [0])[0, 0]
    assert (gradient - case.run_autograd([0])[1][0, 0]).norm() < 1e-4 * gradient.norm()
    assert torch.allclose(gradient, output_gradients[0, 0]) == (magnitude < 1e-10)
