import subprocess
import sys

SCRIPT = """
import torch
from numba.core import dispatcher

from stagewise.config import ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.model.warm_up import warm_up_cpu_kernels

model = ModelConfig(layer_count=3, stage_count=3, hidden_size=32)
warm_up_cpu_kernels()
dispatcher.Dispatcher.compile = None
tokens = torch.zeros(2, model.sequence_length, dtype=torch.int64)
hidden = torch.ones(2, model.sequence_length, model.hidden_size)
for layout in (create_layout(model, index) for index in range(3)):
    executor = StageExecutor(layout)
    executor.load_weights(torch.ones(layout.parameter_count))
    executor.run_forward([0, 1], tokens if layout.is_first else hidden, tokens)
    executor.run_backward([1, 0], hidden)
    executor.compute_weight_gradient([1])
"""


def test_no_stage_compiles_a_kernel_after_the_warm_up():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
