import pytest
import torch

from stagewise.exact.cases import OPERATIONS
from stagewise.exact.cpu import CpuBackend
from tests.exact.comparison import assert_matches_reference, draw_case

BACKEND = CpuBackend(torch.device("cpu"))


@pytest.mark.parametrize("operation", OPERATIONS)
def test_operation_matches_the_reference(operation):
    for seed in range(30):
        assert_matches_reference(BACKEND, operation, draw_case(seed))
