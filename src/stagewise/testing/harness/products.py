"""The gradient products of a harness worker."""

from torch import Tensor

from stagewise.codecs.floats import encode_floats
from stagewise.model.rotation_sum import compute_rotation_sum
from stagewise.protocol.worker import PRODUCT_FLOAT_TYPE
from stagewise.testing.adversaries.base import WithheldResultError
from stagewise.testing.harness.tasks import Task, TaskRunner, get_rows
from stagewise.verification.uploads_products import ProductCheck, list_product_subsets


def find_product_violations(
    check: ProductCheck,
    runner: TaskRunner,
    replica: Tensor,
    share: list[Task],
    outputs: Tensor,
    input_gradients: Tensor,
) -> list[str | None] | None:
    """Return the violation of each product of `share`, or None if the worker withholds one."""
    executor, rows = share[0].worker.executor, get_rows(share)
    probes, payloads = (check.multipliers, check.probe_count), []
    for subset in list_product_subsets(len(share)):
        try:
            gradient = executor.compute_weight_gradient([share[index].key for index in subset])
        except WithheldResultError:
            return None
        product = compute_rotation_sum(executor.layout, replica, gradient, *probes)
        payloads.append(encode_floats(product, PRODUCT_FLOAT_TYPE))
    backward = (
        None if runner.output_gradients is None else runner.output_gradients[rows],
        None if executor.layout.is_first else input_gradients,
    )
    return check.find_violations((runner.inputs[rows], outputs), backward, payloads)
