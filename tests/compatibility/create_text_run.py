"""Creates a run of release 0.3.0 that reads text with the tokenizer of its checkpoint.

    python -m tests.compatibility.create_text_run PYTHON

`PYTHON` is an interpreter that has release 0.3.0. The run's credentials are public.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import torch
import transformers

from tests.cluster import create_overrides
from tests.compatibility.create_run import EXCLUDED_NAMES
from tests.data.corpora import write_tokenizer

TEXT_RUN_DIRECTORY = Path(__file__).with_name("text_run_0.3.0")
STEP_COUNT = 3
ROOT_PLACEHOLDER = "@ROOT@"


def list_settings_files(root):
    return [root / "run/run.toml", *root.glob("run/nodes/*/origin.json")]


def write_corpus(path):
    """Write one document without whitespace, which release 0.3.0 cut inside a token."""
    path.write_text("#" + "".join(f"document{number}" for number in range(4000)))


def write_checkpoint(directory):
    config = transformers.LlamaConfig(
        vocab_size=300,
        hidden_size=8,
        intermediate_size=16,
        num_hidden_layers=1,
        num_attention_heads=2,
    )
    torch.manual_seed(0)
    transformers.LlamaForCausalLM(config).save_pretrained(directory)
    write_tokenizer(directory)


def main():
    with tempfile.TemporaryDirectory() as name:
        root = Path(name).resolve()
        write_checkpoint(root / "checkpoint")
        write_corpus(root / "corpus.txt")
        overrides = [
            *create_overrides(STEP_COUNT, stage_count=1),
            f"model.checkpoint={root}/checkpoint",
            f"data.sources={root}/corpus.txt",
            "monitoring.dashboard=false",
        ]
        command = [sys.argv[1], "-m", "stagewise", "local", f"--run-dir={root}/run"]
        subprocess.run([*command, *(f"--set={item}" for item in overrides)], check=True, cwd=root)
        ignore = shutil.ignore_patterns(*EXCLUDED_NAMES, "corpus.txt")
        shutil.copytree(root, TEXT_RUN_DIRECTORY, ignore=ignore)
    for path in list_settings_files(TEXT_RUN_DIRECTORY):
        path.write_text(path.read_text().replace(str(root), ROOT_PLACEHOLDER))


if __name__ == "__main__":
    main()
