"""Records the data version and the samples that release 0.5.0 gives some corpora.

    PYTHON -m tests.compatibility.create_sample_digests

`PYTHON` is an interpreter that has release 0.5.0. Its `reader_version = 1` is release 0.4.0's.
"""

import hashlib
import json
import random
import tempfile
from pathlib import Path

import msgspec
from msgspec.structs import replace

from stagewise.data.sampler import Sampler
from tests.data.corpora import create_config, write_nanogpt_file

DIGESTS_FILE = Path(__file__).with_name("sample_digests.json")
OMITTED_FIELDS = ("prefix_hashes", "trained_passages", "held_out_passages")


def write_mixture(directory):
    """Return the configuration of short and long documents, and short and long token files."""
    generator = random.Random(0)
    for index in range(40):
        length = generator.choice([8, 30, 400])
        (directory / f"{index:02}.txt").write_text(
            "".join(map(chr, generator.choices(range(33, 127), k=2 * length)))
        )
        tokens = generator.choices(range(256), k=5 * length)
        write_nanogpt_file(directory / f"{index:02}.bin", tokens)
    sources = directory / "*.txt", (directory / "*.bin", 2.0)
    return create_config(*sources, validation_fraction=0.05, vocabulary_size=256)


def hash_samples(sampler):
    parts = sampler.get_samples(range(5000)), sampler.get_validation_samples(300)
    return [hashlib.sha256(part.astype("<i8").tobytes()).hexdigest() for part in parts]


def main():
    results = {}
    with tempfile.TemporaryDirectory() as directory:
        config = write_mixture(Path(directory))
        for name, reader_version in (("0.4.0", 1), ("0.5.0", 2)):
            data = replace(config.data, reader_version=reader_version)
            sampler = Sampler(replace(config, data=data))
            fields = msgspec.to_builtins(sampler.version)
            version = {key: fields[key] for key in fields if key not in OMITTED_FIELDS}
            results[name] = {"version": version, "digests": hash_samples(sampler)}
    DIGESTS_FILE.write_text(json.dumps(results, indent=1) + "\n")


if __name__ == "__main__":
    main()
