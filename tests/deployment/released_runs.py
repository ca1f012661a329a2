"""Copies of the stored runs of earlier releases."""

import contextlib
import re
import shutil

from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.transport.peers import get_node_addresses
from tests.compatibility.create_run import RELEASES_DIRECTORY


@contextlib.contextmanager
def copy_released_run(release, path):
    """The copy has its own ports, because concurrent copies accept each other's credentials."""
    run = RunDirectory(shutil.copytree(RELEASES_DIRECTORY / release, path))
    stored = get_node_addresses(run.read_config().cluster).values()
    with contextlib.ExitStack() as stack:
        addresses = iter(reserve_addresses((), len(stored), stack))
        pattern = "|".join(map(re.escape, stored))
        run.run_file.write_text(
            re.sub(pattern, lambda _: next(addresses), run.run_file.read_text())
        )
        yield run
