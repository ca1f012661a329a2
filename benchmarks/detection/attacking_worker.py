"""Join your own deployment as a worker with a built-in adversary, to rehearse an eviction.

    python benchmarks/detection/attacking_worker.py INVITATION noise,start_step=5

ATTACK is an argument of `stagewise local --attack`. Its `stage` and `count` have no effect:
`stagewise invite --stage` selects the stage. The worker's key is not saved.
"""

import tempfile
from pathlib import Path

import click

from stagewise.deployment.volunteer import read_invitation
from stagewise.model.layout import StageLayout
from stagewise.testing.attack import parse_attack_spec
from stagewise.testing.attack_executor import AttackingExecutor
from stagewise.transport.identity import WorkerKey
from stagewise.transport.system import create_host, run_event_loop
from stagewise.worker.errors import EvictedError
from stagewise.worker.node import run_worker


@click.command(help=__doc__)
@click.argument("invitation", type=read_invitation)
@click.argument("attack")
@click.option("--seed", default=0)
def main(invitation, attack: str, seed: int) -> None:
    spec = parse_attack_spec(attack)

    def create_executor(layout: StageLayout) -> AttackingExecutor:
        def report_attack() -> None:
            print(f"First attack in step {executor.step}", flush=True)

        executor = AttackingExecutor(layout, "cpu", spec, seed, report_attack)
        return executor

    with tempfile.TemporaryDirectory() as directory:
        host = create_host(Path(directory), invitation.authority_certificate)
        key = WorkerKey.generate()
        try:
            run_event_loop(run_worker(host, invitation, key, create_executor, name=attack))
        except EvictedError as error:
            print(error)


if __name__ == "__main__":
    main()
