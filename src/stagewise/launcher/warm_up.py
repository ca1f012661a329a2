"""Initialization that the fork server does once, so that all nodes share its memory."""

import importlib

import torch

from stagewise.config import RunConfig
from stagewise.model.warm_up import warm_up_cpu_kernels
from stagewise.transport.authority import Authority
from stagewise.transport.tls import TlsNetwork

LAZY_MODULES = ("encodings.idna", "numpy.random", "uvloop")


def warm_up(config: RunConfig) -> None:
    torch.set_num_threads(1)
    for name in LAZY_MODULES:
        importlib.import_module(name)
    TlsNetwork(Authority.create().issue_credentials("operator"), None)
    warm_up_cpu_kernels(includes_reference=config.local.alternate_kernel_fraction > 0)
