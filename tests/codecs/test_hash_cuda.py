"""The GPU's BLAKE3 equals the library's: on a GPU, or else in Triton's interpreter."""

import os
import subprocess
import sys

import pytest
import torch

PROGRAM = """
import sys, torch
from stagewise.codecs.hash_cuda import hash_on_device
from stagewise.codecs.replica import hash_weights

for count in (257, 512, 5 * 256 + 33):
    values = torch.arange(count).sin()
    actual = hash_on_device(values.to(sys.argv[1]).split(1024), count, sys.argv[1])
    assert actual == hash_weights(values), count
"""


def test_kernel_hashes_partial_chunks_and_unbalanced_trees():
    pytest.importorskip("triton")
    device = "cuda" if torch.cuda.is_available() else "cpu"
    environment = os.environ | {"TRITON_INTERPRET": str(int(device == "cpu"))}
    subprocess.run([sys.executable, "-c", PROGRAM, device], env=environment, check=True)
