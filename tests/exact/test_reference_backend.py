"""The definition gives the same bits under every setting of the device."""

import pytest
import torch

from stagewise.exact import primitives, reference
from stagewise.exact.cases import OPERATIONS, run_operation
from tests.exact.comparison import MIXTURES, REFERENCE, assert_equal_results, draw_case


@pytest.mark.parametrize("operation", OPERATIONS)
def test_results_do_not_depend_on_flushing_threads_bands_or_the_product(operation, monkeypatch):
    cases = [draw_case(seed) for seed in range(len(MIXTURES))]
    thread_count = torch.get_num_threads()

    def assert_same_results():
        for case, expected in zip(cases, results, strict=True):
            assert_equal_results(run_operation(REFERENCE, operation, case), expected, case)

    try:
        torch.set_num_threads(2)
        results = [run_operation(REFERENCE, operation, case) for case in cases]
        # Flushing applies only to the calling thread.
        torch.set_num_threads(1)
        assert torch.set_flush_denormal(True)
        monkeypatch.setattr(primitives, "multiply_in_float64", primitives.multiply_in_limbs)
        monkeypatch.setattr(reference, "BAND_SIZE", 300)
        assert_same_results()
    finally:
        torch.set_flush_denormal(False)
        torch.set_num_threads(thread_count)
