"""Every result is a pure function of the weights, the operands and the order of the keys."""

import functools
import itertools
import random

import pytest
import torch

from stagewise.exact import KERNEL_VERSION
from stagewise.model import blocks
from tests.model.stages import (
    KEYS,
    compute_digest,
    compute_digests,
    compute_stage_digest,
    draw_extreme_case,
)

BACKENDS = [("cpu", False), ("cpu", True)]
if accelerator := torch.accelerator.current_accelerator(check_available=True):
    BACKENDS += [(accelerator, False), (accelerator, True)]


@pytest.fixture(autouse=True)
def restore_settings():
    thread_count = torch.get_num_threads()
    yield
    torch.set_flush_denormal(False)
    torch.set_num_threads(thread_count)


def draw_batches(generator, keys):
    remaining = generator.sample(keys, len(keys))
    while remaining:
        yield [remaining.pop() for _ in range(generator.randint(1, len(remaining)))]


def disturb_executor(generator, case, executor, finished_keys):
    """Make one of the calls that must not change a later result."""
    keys = generator.sample(finished_keys, generator.randint(0, len(finished_keys)))
    sibling = executor.create_sibling()
    sibling.load_weights(case.weights)
    generator.choice(
        [
            executor.release_intermediates,
            executor.discard_partial_sum,
            executor.offload_partial_sum,
            lambda: executor.add_weight_gradient(keys),
            lambda: executor.compute_weight_gradient(keys),
            lambda: executor.load_weights(executor.prepare_weights(case.weights)),
            lambda: sibling.run_forward(KEYS, case.inputs.flip(0), case.labels),
            *[lambda: None] * 5,
        ]
    )()


@pytest.mark.parametrize(
    ("seed", "architecture"),
    [*itertools.product(range(24), ["llama"]), *itertools.product(range(8), ["qwen2", "qwen3"])],
)
def test_results_do_not_depend_on_the_backend_or_the_schedule(seed, architecture, monkeypatch):
    case, generator = draw_extreme_case(seed, architecture=architecture), random.Random(seed)
    if seed % 8 >= 3 and architecture != "llama":
        case.add_flags(seed)
    reference = case.create_executor(uses_reference_backend=True)
    outputs, input_gradients, weight_gradients = compute_digests(case, reference)
    finite_keys = [key for key in KEYS if weight_gradients[key]]
    summands = [reference.compute_weight_gradient([key]) for key in KEYS]
    for backend in (*BACKENDS, *[BACKENDS[0]] * 4):
        torch.set_num_threads(generator.choice([1, 1, 2]))
        torch.set_flush_denormal(torch.get_num_threads() == 1 and generator.random() < 0.7)
        monkeypatch.setattr(blocks, "MAX_SAVED_LOGIT_COUNT", generator.choice([0, 2**16, 2**24]))
        executor, order = case.create_executor(*backend), []
        executor.max_saved_count = generator.choice([0, 2, 100])
        for keys in draw_batches(generator, KEYS):
            digests = map(compute_digest, case.run_forward(executor, keys))
            assert list(digests) == [outputs[key] for key in keys]
            disturb_executor(generator, case, executor, order)
        for keys in draw_batches(generator, KEYS):
            if generator.random() < 0.3:  # A takeover runs both passes.
                case.run_forward(executor, keys)
            if (rows := case.run_backward(executor, keys)) is not None:
                assert list(map(compute_digest, rows)) == [input_gradients[key] for key in keys]
            order += keys
            disturb_executor(generator, case, executor, order)
        for keys in (order, *draw_batches(generator, finite_keys), *draw_batches(generator, KEYS)):
            expected = functools.reduce(torch.add, [summands[key] for key in keys])
            actual = executor.compute_weight_gradient(keys)
            assert compute_digest(actual) == compute_digest(expected)


@pytest.mark.parametrize("max_saved_count", [0, 2])
@pytest.mark.parametrize("seed", range(4))
def test_streamed_audit_gives_the_contributors_weight_gradient(seed, max_saved_count):
    case = draw_extreme_case(seed)
    contributor, auditor = case.create_executor(), case.create_executor()
    weight_gradients = compute_digests(case, contributor)[2]
    keys = [key for key in reversed(KEYS) if weight_gradients[key]]
    assert len(keys) > 1
    auditor.max_saved_count = max_saved_count
    for key in keys:
        case.run_forward(auditor, [key])
        case.run_backward(auditor, [key])
        auditor.add_weight_gradient([key])
        auditor.release_arguments([key])
    actual, expected = (each.compute_weight_gradient(keys) for each in (auditor, contributor))
    assert compute_digest(actual) == compute_digest(expected)


def test_results_change_only_with_the_kernel_version():
    assert (KERNEL_VERSION, compute_stage_digest(seed_count=16)) == (2, "72b530730773b009")
