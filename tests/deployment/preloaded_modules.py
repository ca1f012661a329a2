"""The fork server of `forked_commands` imports this, so that no fork loads a library or kernel."""

import importlib

from stagewise.cli.main import COMMAND_SUMMARIES, main
from stagewise.config import RunConfig
from stagewise.launcher.warm_up import warm_up

MODULE_NAMES = (
    "stagewise.deployment.committed_model",
    "stagewise.model.parity",
    "stagewise.verifier.node",
    "stagewise.worker.node",
    "transformers.models.llama.modeling_llama",
    "transformers.models.auto.modeling_auto",
    "tests.deployment.forked_commands",
)

for name in COMMAND_SUMMARIES:
    main.get_command(None, name)
for name in MODULE_NAMES:
    importlib.import_module(name)
warm_up(RunConfig())
