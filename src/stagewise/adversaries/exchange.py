"""The channel through which the colluders of one run share tensors."""

import collections
import os
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

MAX_TENSOR_COUNT = 512
"""Each colluder withdraws its oldest tensors beyond this number."""


class Exchange:
    """One colluder's access to `tensors`, which the colluders in one process share."""

    def __init__(self, tensors: dict[str, Tensor]) -> None:
        self._tensors = tensors
        self._published: collections.OrderedDict[str, None] = collections.OrderedDict()

    def publish_tensor(self, name: str, tensor: Tensor) -> None:
        self._write_tensor(name, tensor.detach())
        self._published[name] = None
        self._published.move_to_end(name)
        if len(self._published) > MAX_TENSOR_COUNT:
            self._delete_tensor(self._published.popitem(last=False)[0])

    def load_tensor(self, name: str) -> Tensor | None:
        """Return a copy of the tensor that any colluder last published as `name`."""
        return self._tensors[name].clone() if name in self._tensors else None

    def _write_tensor(self, name: str, tensor: Tensor) -> None:
        self._tensors[name] = tensor.clone()

    def _delete_tensor(self, name: str) -> None:
        self._tensors.pop(name, None)


class DirectoryExchange(Exchange):
    """For colluders in separate processes, which share the files in `directory`."""

    def __init__(self, directory: Path) -> None:
        super().__init__({})
        self._directory = directory

    def load_tensor(self, name: str) -> Tensor | None:
        try:
            return torch.from_numpy(np.load(self._directory / f"{name}.npy"))
        except FileNotFoundError:
            return None

    def _write_tensor(self, name: str, tensor: Tensor) -> None:
        self._directory.mkdir(parents=True, exist_ok=True)
        temporary_file = self._directory / f"temporary-{os.getpid()}.npy"
        np.save(temporary_file, tensor.numpy())
        temporary_file.replace(self._directory / f"{name}.npy")

    def _delete_tensor(self, name: str) -> None:
        (self._directory / f"{name}.npy").unlink(missing_ok=True)
