"""The comparison of a redone task with the original."""

import torch

from stagewise.codecs.hand_off import HandOffCodec
from stagewise.verification.agreement import do_results_agree


def create_activations():
    activations = torch.randn(2, 32, 64, generator=torch.Generator().manual_seed(0))
    activations[:, 0, 5] = 10_000
    return activations


def test_rounding_agrees():
    activations = create_activations()
    codec = HandOffCodec("int8", 32, 64)
    rounded = codec.decode(codec.encode(activations.bfloat16().float()))
    noise = torch.randn(activations.shape, generator=torch.Generator().manual_seed(1))
    assert do_results_agree(activations, rounded + 0.025 * noise).all()
    assert do_results_agree(torch.zeros(1, 32, 64), torch.zeros(1, 32, 64)).all()


def test_massive_activation_hides_no_other_token():
    activations = create_activations()
    changed = activations.clone()
    changed[0, 1:] *= 1.5
    assert do_results_agree(activations, changed).tolist() == [False, True]


def test_losses_agree_only_if_finite_and_close():
    losses = torch.full((3, 32), 2.0)
    changed = losses * torch.tensor([[1.01], [1.5], [torch.nan]])
    assert do_results_agree(losses, changed).tolist() == [True, False, False]
