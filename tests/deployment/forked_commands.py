"""Runs `stagewise` in forks of a process that has loaded it, and interrupts it at a chosen call."""

import itertools
import multiprocessing
import os
import signal
import sys
from typing import NamedTuple

from stagewise.cli.main import main

EFFECT_EVENTS = {"os.mkdir", "os.remove", "os.rename", "socket.connect"}
"""The audit events that precede each change of a directory, and each request."""

CONTEXT = multiprocessing.get_context("forkserver")


class Interruption(NamedTuple):
    signal_number: signal.Signals
    effect_index: int


def start_process(arguments, log_path, interruption=None):
    CONTEXT.set_forkserver_preload(["tests.deployment.preloaded_modules"])
    arguments = list(map(str, arguments)), log_path, interruption
    process = CONTEXT.Process(target=_run_command, args=arguments, daemon=True)
    process.start()
    return process


def _run_command(arguments, log_path, interruption):
    descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for stream in (sys.stdout, sys.stderr):
        os.dup2(descriptor, stream.fileno())
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
    indices = itertools.count()

    def count_effect(event, _):
        if event in EFFECT_EVENTS and next(indices) == interruption.effect_index:
            signal.raise_signal(interruption.signal_number)

    if interruption is not None:
        sys.addaudithook(count_effect)
    main(arguments, prog_name="stagewise")
