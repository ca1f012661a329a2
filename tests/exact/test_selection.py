"""The conformance test accepts the back ends, and rejects the known faults of devices."""

import pytest
import torch

from stagewise.exact import primitives, reference, selection
from stagewise.exact.cases import OPERATIONS
from stagewise.exact.conformance import DIGESTS, compute_digest, find_wrong_operation
from stagewise.exact.reference import ReferenceBackend
from stagewise.exact.selection import ConformanceError, select_backend
from tests.exact.comparison import REFERENCE

CPU = torch.device("cpu")


@pytest.fixture
def clear_caches():
    functions = (select_backend, selection._create_tested_backend)
    for function in functions:
        function.cache_clear()
    yield
    for function in functions:
        function.cache_clear()


def evaluate_fused_polynomial(coefficients, values):
    first, *others = torch.tensor(coefficients)
    for coefficient in others:
        first = (first.double() * values.double() + coefficient.double()).float()
    return first


def multiply_with_saturation(left, right):
    return (left.double() @ right.double().mT).clamp(-(2**31), 2**31 - 1).float() + 0.0


def multiply_with_truncation(left, right):
    bits = (left.double() @ right.double().mT + 0.0).view(torch.int64)
    return (bits >> 29 << 29).view(torch.float64).float()


def round_ties_away(values):
    return values.copy_((values.double().abs() + 0.5).floor().copysign(values))


FAULTS = {
    "fused multiply-add": (primitives, "_evaluate_polynomial", evaluate_fused_polynomial),
    "float32 sums": (
        primitives,
        "multiply_in_float64",
        lambda a, b: a.float() @ b.float().mT + 0.0,
    ),
    "saturated sums": (primitives, "multiply_in_float64", multiply_with_saturation),
    "truncating conversion": (primitives, "multiply_in_float64", multiply_with_truncation),
    "ties rounded away from zero": (torch.Tensor, "round_", round_ties_away),
    "hardware rsqrt": (reference, "compute_rsqrt", torch.rsqrt),
    "negative zeros": (reference, "flush_small", lambda x: x * (x.abs() >= 2.0**-60)),
    "dropped NaN": (reference, "flush_small", lambda x: x.where(x.abs() >= 2.0**-60, 0.0)),
}


def test_digests_are_those_of_the_reference():
    """A new digest needs a new `KERNEL_VERSION`, unless only the cases changed."""
    assert {name: compute_digest(REFERENCE, name) for name in OPERATIONS} == DIGESTS


def test_each_backend_is_selected_and_tested_once(monkeypatch):
    assert [select_backend(CPU, flag).name for flag in (False, True)] == ["cpu", "reference"]
    monkeypatch.delattr(selection, "find_wrong_operation")
    assert select_backend(torch.device("cpu")) is select_backend(CPU, False)


@pytest.mark.parametrize("fault", FAULTS)
def test_fault_is_detected(fault, monkeypatch):
    monkeypatch.setattr(*FAULTS[fault])
    assert find_wrong_operation(REFERENCE) is not None


@pytest.mark.usefixtures("clear_caches")
def test_wrong_and_unavailable_backends_are_skipped_with_a_warning(monkeypatch, caplog):
    paths = ("stagewise.exact.missing:Backend", *selection.FUSED_BACKENDS["cpu"])
    monkeypatch.setitem(selection.FUSED_BACKENDS, "cpu", paths)
    monkeypatch.setattr("stagewise.exact.cpu.CpuBackend.add_vector_gradient", lambda *_: None)
    assert select_backend(CPU).name == "reference"
    assert "No module named" in caplog.text
    assert "wrong result of `norm`" in caplog.text


@pytest.mark.usefixtures("clear_caches")
def test_memory_shortage_does_not_select_a_slower_backend(monkeypatch):
    def raise_memory_error(*_):
        raise MemoryError

    with monkeypatch.context() as context, pytest.raises(MemoryError):
        context.setattr("stagewise.exact.cpu.CpuBackend.prepare_matrix", raise_memory_error)
        select_backend(CPU)
    assert select_backend(CPU).name == "cpu"


@pytest.mark.usefixtures("clear_caches")
def test_device_without_a_correct_backend_is_refused(monkeypatch):
    monkeypatch.setattr(selection, "FUSED_BACKENDS", {})
    monkeypatch.setattr(ReferenceBackend, "add_matrix_gradient", lambda *_: None)
    with pytest.raises(ConformanceError, match="`matrix_gradient` on cpu"):
        select_backend(CPU)
