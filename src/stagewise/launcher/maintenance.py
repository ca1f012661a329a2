"""Runs the trusted nodes of a stopped local run, for a command that needs a leader."""

import contextlib
from collections.abc import Iterator

from stagewise.deployment.ledger.stored_status import read_stored_status
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.cluster import LocalCluster, read_existing_config


class _TrustedCluster(LocalCluster):
    """Has no workers, so no step commits."""

    def _prepare_run(self, stack: contextlib.ExitStack) -> None:
        super()._prepare_run(stack)
        self.nodes = {
            name: spec for name, spec in self.nodes.items() if spec.role not in ("worker", "relay")
        }


@contextlib.contextmanager
def run_trusted_nodes(run_directory: RunDirectory) -> Iterator[None]:
    """Enter once a coordinator leads."""
    stored_epoch = read_stored_status(run_directory).epoch
    config = read_existing_config(run_directory) or run_directory.read_config()
    with _TrustedCluster(run_directory.path, config) as cluster:
        cluster.wait_until(lambda status: status.epoch > stored_epoch)
        yield
