"""Replays a function's GPU operations as one CUDA graph, which saves the processor's launches."""

from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import Tensor

from stagewise.numerics.devices import get_side_stream


class _Graph(NamedTuple):
    graph: torch.cuda.CUDAGraph
    arguments: list[Any]
    result: Tensor


class RowGraphs:
    """The graphs share one pool of temporary memory, so calls must not overlap."""

    def __init__(self) -> None:
        self._graphs: dict[tuple[Any, ...], _Graph] = {}

    def run_function(self, function: Callable[..., Tensor], *arguments: Any) -> Tensor:
        """Return `function(*arguments)`. The first argument is a tensor on the GPU.

        `function` must not wait for the GPU, and must treat the rows of its tensors independently,
        so that the graph of one row serves every batch size. Other arguments must be hashable.
        """
        tensors = {index: item for index, item in enumerate(arguments) if isinstance(item, Tensor)}
        key = (function, *(_describe_argument(item) for item in arguments))
        if (captured := self._graphs.get(key)) is None:
            captured = self._graphs[key] = self._capture_graph(function, arguments)
        results = captured.result.new_empty(len(arguments[0]), *captured.result.shape[1:])
        for row in range(len(results)):
            for index, tensor in tensors.items():
                captured.arguments[index].copy_(tensor[row])
            captured.graph.replay()
            results[row] = captured.result[0]
        return results

    def _capture_graph(self, function: Callable[..., Tensor], arguments: tuple[Any, ...]) -> _Graph:
        static = [item[:1].clone() if isinstance(item, Tensor) else item for item in arguments]
        function(*static)  # It may create constants, which a capture cannot.
        graph = torch.cuda.CUDAGraph()
        pool = next((item.graph.pool() for item in self._graphs.values()), None)
        with torch.cuda.stream(get_side_stream(static[0].device, "capture")):
            graph.capture_begin(pool, capture_error_mode="thread_local")
            try:
                return _Graph(graph, static, function(*static))
            finally:
                graph.capture_end()


def _describe_argument(argument: Any) -> Any:
    if isinstance(argument, Tensor):
        return argument.shape[1:], argument.dtype, argument.device
    return argument
