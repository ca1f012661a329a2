import os
import pty
import select
import subprocess
import sys

PROGRAM = """
from stagewise.cli.worker_invitation import _prompt_for_invitation
exit(len(_prompt_for_invitation()) != 5000)
"""


def test_terminal_passes_a_long_invitation_whole():
    controller, terminal = pty.openpty()
    command = [sys.executable, "-c", PROGRAM]
    with subprocess.Popen(command, stdin=terminal, stdout=terminal) as process:
        try:
            output = b""
            while b": " not in output:
                output += os.read(controller, 4096)
            for _ in range(50):
                os.write(controller, 100 * b"a")
                if select.select([controller], [], [], 0.1)[0]:
                    os.read(controller, 4096)  # The echo.
            os.write(controller, b"\n")
            assert process.wait(60) == 0
        finally:
            process.kill()
            os.close(controller)
            os.close(terminal)
