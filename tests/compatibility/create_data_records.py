"""Records what an earlier release stores for corpora that need more than its fingerprints.

    PYTHON -m tests.compatibility.create_data_records RELEASE

`PYTHON` is an interpreter that has `RELEASE`, which is 0.4.0 or 0.5.0.
"""

import json
import random
import sys
import tempfile
from pathlib import Path

import msgspec

from stagewise.config import DataConfig, DataSource, ModelConfig, RunConfig
from stagewise.data.sampler import Sampler

RECORDS_FILE = Path(__file__).with_name("data_records.json")
SEQUENCE_LENGTH = 8
TEXT_SOURCES = ("rows.jsonl", "marks.txt", "rows.jsonlines", "directory", "part[12]/*.txt")
"""Releases since 0.5.0 read each of them differently."""


def create_config(directory, *names):
    sources = tuple(DataSource(path=str(directory / name)) for name in names)
    data = DataConfig(sources=sources, validation_fraction=0.1)
    return RunConfig(model=ModelConfig(sequence_length=SEQUENCE_LENGTH), data=data)


def write_corpora(directory):
    generator = random.Random(0)

    def draw_text(length):
        return "".join(map(chr, generator.choices(range(48, 123), k=length)))

    def draw_rows(separator):
        rows = (draw_text(20) + separator + draw_text(20) for _ in range(10))
        return "".join(json.dumps({"text": row}) + "\n" for row in rows)

    files = {
        "rows.jsonl": draw_rows("\r\n"),
        "marks.txt": "\ufeff\ufeff" + draw_text(400),
        "rows.jsonlines": draw_rows(" "),
        "directory/a.txt": draw_text(400),
        "directory/b.jsonl.00": draw_rows(" "),
        "part1/a.txt": draw_text(400),
        "part[12]/a.txt": draw_text(400),
        **{f"{name}.txt": draw_text(400) for name in ("first", "second", "third")},
    }
    for name, text in files.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_bytes(text.encode())


def describe_source(directory, name):
    sampler = Sampler(create_config(directory, name))
    return {
        "version": msgspec.to_builtins(sampler.version),
        "samples": sampler.get_samples(range(4)).tolist(),
        "held_out": sampler.get_validation_samples(2).tolist(),
    }


def main():
    release = sys.argv[1]
    records = json.loads(RECORDS_FILE.read_bytes()) if RECORDS_FILE.exists() else {}
    with tempfile.TemporaryDirectory() as name:
        write_corpora(directory := Path(name))
        names = TEXT_SOURCES if release == "0.4.0" else ("first.txt", "second.txt")
        records[release] = {name: describe_source(directory, name) for name in names}
    RECORDS_FILE.write_text(json.dumps(records) + "\n")


if __name__ == "__main__":
    main()
