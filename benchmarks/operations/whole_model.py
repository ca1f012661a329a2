"""Train a whole preset with one node on each machine, and check its export with `transformers`.

    python -m benchmarks.operations.whole_model prepare DIR --hosts a,b,c,... [--set KEY=VALUE]
    python -m benchmarks.operations.whole_model node DIR INDEX    # each machine has a copy of DIR
    python -m benchmarks.operations.whole_model train DIR         # on the operator's machine
    python -m benchmarks.operations.whole_model export DIR OUTPUT

The hosts are those of the coordinator and the verifiers. Further indices are workers, by stage.
All but the attackers run the usual commands. To test a failover, kill a `node` and repeat it.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import click

from stagewise import Run, RunError
from stagewise.deployment.run_directory import RunDirectory

COMMAND = (sys.executable, "-m", "stagewise")
OVERRIDES = (
    *("training.step_count=20", "training.microbatch_count=8", "training.overlap_ramp_steps=12"),
    *("training.validation_sample_count=2", "monitoring.dashboard=false"),
)
POLL_SECONDS = 2.0


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("prepare")
@click.argument("directory", type=Path)
@click.option("--hosts", required=True, help="HOST[:PORT] of the coordinator and each verifier.")
@click.option("--preset", default="7b")
@click.option("--workers-per-stage", "worker_count", default=3, help="Without the attackers.")
@click.option("--attack", "attacks", multiple=True, help="One more worker. It needs stage=N.")
@click.option("--set", "overrides", multiple=True)
def prepare_run(
    directory: Path,
    hosts: str,
    preset: str,
    worker_count: int,
    attacks: tuple[str, ...],
    overrides: tuple[str, ...],
) -> None:
    """Write the bundles and the invitations, and print the node of each index."""
    from stagewise.adversaries.specification import parse_attack_spec

    coordinator, *verifiers = hosts.split(",")
    settings = (*OVERRIDES, f"scheduling.min_workers_per_stage={worker_count}", *overrides)
    options = [f"--coordinator={coordinator}", f"--verifier={','.join(verifiers)}"]
    options += [f"--preset={preset}", *(f"--set={item}" for item in settings)]
    subprocess.run([*COMMAND, "init", directory, *options], check=True)
    nodes = [{"name": "coordinator-0"}, *({"name": f"verifier-{i}"} for i in range(len(verifiers)))]
    for index in range(RunDirectory(directory).read_config().model.stage_count):
        specs = [item for item in attacks if parse_attack_spec(item).stage == index]
        for slot, attack in enumerate([None] * worker_count + specs):
            [invitation] = Run(directory).create_invitations(stage_index=index)
            name = f"{'attacker' if attack else 'worker'}-{index}-{slot}"
            nodes.append({"name": name, "invitation": invitation.text, "attack": attack})
    (directory / "machines.json").write_text(json.dumps(nodes))
    print(*(f"{index}: {node['name']}" for index, node in enumerate(nodes)), sep=", ")


@main.command("node")
@click.argument("directory", type=Path)
@click.argument("index", type=int)
def run_node(directory: Path, index: int) -> None:
    """Become the node of machine INDEX."""
    node = json.loads((directory / "machines.json").read_text())[index]
    role = (name := node["name"]).partition("-")[0]
    if role == "attacker":
        sys.exit(run_attacker(RunDirectory(directory), name, node["invitation"], node["attack"]))
    arguments = [str(directory / "bundles" / name)]
    if role == "worker":
        arguments = [node["invitation"], f"--name={name}", f"--state-dir={directory / name}"]
    os.execv(sys.executable, [*COMMAND, role, *arguments])


def run_attacker(run_directory: RunDirectory, name: str, invitation: str, attack: str) -> int:
    from stagewise.deployment.nodes.logs import configure_logging
    from stagewise.files import create_directory
    from stagewise.launcher.messages import NodeSpec, WorkerSpec
    from stagewise.launcher.node_process import run_worker_process
    from stagewise.transport.invitation import parse_invitation

    configure_logging()
    create_directory(run_directory.get_node_directory(name))
    create_directory(run_directory.launcher_directory)
    worker = WorkerSpec(parse_invitation(invitation), os.urandom(32), False, attack, seed=0)
    return run_worker_process(run_directory, NodeSpec(name, "worker", None), worker)


@main.command("train")
@click.argument("directory", type=Path)
def follow_run(directory: Path) -> None:
    """Start the run, print each change of its status, and write the last one to status.json."""
    if RunDirectory(directory).new_run_marker.exists():
        subprocess.run([*COMMAND, "start", directory], check=True)
    run, previous = Run(directory), None
    while True:
        time.sleep(POLL_SECONDS)
        try:
            status = run.get_status()
        except RunError as error:
            print(time.strftime("%X"), error, flush=True)
            continue
        strikes = {w.name: (w.strike_count, w.state) for w in status.workers if w.strike_count}
        stalls = [f"{item.stage_index}: {item.cause}" for item in status.stalls[:2]]
        if (line := f"{status.committed_step_count} {status.state} {stalls} {strikes}") != previous:
            print(time.strftime("%X"), previous := line, flush=True)
        if status.state == "finished":
            break
    with (directory / "status.json").open("w") as file:
        subprocess.run([*COMMAND, "status", directory, "--json"], check=True, stdout=file)


@main.command("export")
@click.argument("directory", type=Path)
@click.argument("output", type=Path)
def check_export(directory: Path, output: Path) -> None:
    """Export, load the result, and print its loss on two held-out samples."""
    import torch
    from transformers import AutoModelForCausalLM

    from stagewise.data.sampler import Sampler

    start_time = time.monotonic()
    subprocess.run([*COMMAND, "export", directory, "-o", output, "--dtype=bfloat16"], check=True)
    result = {"export_seconds": round(time.monotonic() - start_time)}
    model, report = AutoModelForCausalLM.from_pretrained(output, output_loading_info=True)
    result |= {"parameter_count": model.num_parameters()}
    result |= {key: list(report[key]) for key in ("missing_keys", "unexpected_keys")}
    sampler = Sampler(RunDirectory(directory).read_config())
    tokens = torch.from_numpy(sampler.get_validation_samples(2)).long()
    with torch.no_grad():
        logits = model(tokens[:, :-1]).logits.float().flatten(0, 1)
    loss = torch.nn.functional.cross_entropy(logits, tokens[:, 1:].flatten())
    print(json.dumps(result | {"held_out_loss": loss.item()}))


if __name__ == "__main__":
    main()
