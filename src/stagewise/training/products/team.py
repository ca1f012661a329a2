"""Threads that divide the phases of one kernel among them, without the interpreter lock.

A verifier's sockets take that lock for every 16 KiB, so a thread that returns to Python between two
tasks can wait longer than it has computed. See journal/verifier-step.md.

All threads run one kernel, in which a phase is `while claim_task(team, count)`.
The counts must not depend on the data. Outside a phase, a thread may read only shared values that
no later phase writes, because the others do not wait for it.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from stagewise.exact.cpu.matrices import define_operation
from stagewise.jit import compile_helper
from stagewise.numerics.parallel import run_on_threads
from stagewise.numerics.vectors import emit_call

Team = tuple[np.ndarray, np.ndarray]
"""The shared counters, and the position of one thread. Tasks are numbered across all phases."""
TEAM_TYPE = types.UniTuple(types.int64[::1], 2)
_FINISHED_COUNT = 1
"""The index of that counter. The number of claimed tasks precedes it."""
_TICKET, _PHASE_START, _IS_RUNNING = range(3)
_FAILED_COUNT = 1 << 62
"""As the finished count, it ends all phases."""
_POLL_MICROSECONDS = 50


@define_operation(types.int64(types.intp, types.int64))
def _add_atomically(builder: ir.IRBuilder, address: Any, value: Any) -> ir.Value:
    """Return the previous value."""
    pointer = builder.inttoptr(address, value.type.as_pointer())
    return builder.atomic_rmw("add", pointer, value, "seq_cst")


@define_operation(types.none())
def _sleep_briefly(builder: ir.IRBuilder) -> None:
    emit_call(builder, "usleep", cgutils.int32_t, cgutils.int32_t(_POLL_MICROSECONDS))


@compile_helper
def claim_task(team: Team, task_count: int) -> bool:
    """Finish this thread's task and claim another. Return False once all have finished."""
    counters, position = team
    claimed = int(np.intp(counters.ctypes.data))
    finished = claimed + _FINISHED_COUNT * counters.itemsize
    has_failed = _add_atomically(finished, position[_IS_RUNNING]) >= _FAILED_COUNT
    if position[_IS_RUNNING] or position[_TICKET] < 0:
        position[_TICKET] = _add_atomically(claimed, 1)
    stop = position[_PHASE_START] + task_count
    position[_IS_RUNNING] = position[_TICKET] < stop and not has_failed
    if position[_IS_RUNNING]:
        return True
    while _add_atomically(finished, 0) < stop:
        _sleep_briefly()
    position[_PHASE_START] = stop
    return False


@compile_helper
def get_task_index(team: Team) -> int:
    """Return that of the claimed task within its phase."""
    return int(team[1][_TICKET] - team[1][_PHASE_START])


def run_team(kernel: Callable[..., None], thread_count: int, *arguments: object) -> None:
    """Call `kernel(team, *arguments)` on `thread_count` threads."""
    counters = np.zeros(2, np.int64)

    def run_member() -> None:
        try:
            kernel((counters, np.array([-1, 0, False], np.int64)), *arguments)
        except BaseException:
            counters[_FINISHED_COUNT] = _FAILED_COUNT
            raise

    run_on_threads(run_member, thread_count)
