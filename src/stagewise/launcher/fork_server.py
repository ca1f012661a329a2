"""The parent process of all nodes: `python -m stagewise.launcher.fork_server DIR SOCKET_FD`.

It imports and exercises the node code once, freezes the garbage collector, and then only forks, so
that all nodes share those pages. It never starts a thread or an event loop, which a fork would not
copy. When the launcher's socket closes, for whatever reason, it kills and reaps every node.
"""

import contextlib
import ctypes
import gc
import os
import signal
import sys
import traceback
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NoReturn

import msgspec

from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.heap import is_memory_constrained, retire_free_chunks, start_trimming
from stagewise.launcher.messages import NodeExited, NodeSpec, NodeStarted
from stagewise.launcher.node_process import run_node_process
from stagewise.launcher.warm_up import warm_up

REAP_INTERVAL_SECONDS = 0.05
PR_SET_PDEATHSIG = 1


def serve_launcher(run_directory: RunDirectory, launcher: Connection, trims_heap: bool) -> None:
    names_by_pid: dict[int, str] = {}
    try:
        while True:
            if launcher.poll(REAP_INTERVAL_SECONDS):
                spec = msgspec.msgpack.decode(launcher.recv_bytes(), type=NodeSpec)
                server_pid, pid = os.getpid(), os.fork()
                if pid == 0:
                    launcher.close()
                    _run_child(run_directory, spec, server_pid, trims_heap)
                names_by_pid[pid] = spec.name
                launcher.send_bytes(msgspec.msgpack.encode(NodeStarted(spec.name, pid)))
            while names_by_pid and (result := os.waitpid(-1, os.WNOHANG))[0]:
                pid, exit_code = result[0], os.waitstatus_to_exitcode(result[1])
                launcher.send_bytes(
                    msgspec.msgpack.encode(NodeExited(names_by_pid.pop(pid), exit_code))
                )
    finally:
        for pid in names_by_pid:
            os.kill(pid, signal.SIGKILL)
        for pid in names_by_pid:
            os.waitpid(pid, 0)


def _run_child(
    run_directory: RunDirectory, spec: NodeSpec, server_pid: int, trims_heap: bool
) -> NoReturn:
    """Run a node. Never returns into the server's stack, whose cleanup would kill the others."""
    exit_code = 1
    try:
        if sys.platform == "linux":
            ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        log_path = run_directory.get_log_file(spec.name)
        log_path.parent.mkdir(exist_ok=True)
        with log_path.open("ab") as log_file:
            os.dup2(log_file.fileno(), sys.stdout.fileno())
            os.dup2(log_file.fileno(), sys.stderr.fileno())
        if trims_heap:
            start_trimming()
        if os.getppid() == server_pid:
            exit_code = run_node_process(run_directory, spec)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def main() -> None:
    run_directory = RunDirectory(Path(sys.argv[1]))
    config = run_directory.read_config()
    warm_up(config)
    gc.collect()
    gc.freeze()
    retire_free_chunks()
    with contextlib.suppress(EOFError, ConnectionError):
        serve_launcher(run_directory, Connection(int(sys.argv[2])), is_memory_constrained(config))
    # Skips the interpreter's teardown, during which the run directory would stay locked.
    os._exit(0)


if __name__ == "__main__":
    main()
