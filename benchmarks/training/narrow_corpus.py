"""Write the token file of `narrow_boundaries.py`, with a tokenizer trained on the text itself.

    python -m benchmarks.training.narrow_corpus tokens.npz FILE_OR_DIRECTORY...

journal/narrow-boundaries.md lists the text of the recorded runs.
"""

import argparse
from pathlib import Path

import numpy as np
from tokenizers import ByteLevelBPETokenizer

from benchmarks.training.narrow_model import VOCABULARY_SIZE

CHUNK_WORD_COUNT = 10_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path")
    parser.add_argument("sources", nargs="+", type=Path)
    options = parser.parse_args()
    paths = [path for source in options.sources for path in (source, *sorted(source.rglob("*")))]
    chunks = []
    for path in filter(Path.is_file, paths):
        words = path.read_text("utf-8", "replace").split()
        starts = range(0, len(words), CHUNK_WORD_COUNT)
        chunks += [" ".join(words[start : start + CHUNK_WORD_COUNT]) for start in starts]
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(chunks, VOCABULARY_SIZE, show_progress=False)
    batches = (tokenizer.encode_batch(chunks[i : i + 64]) for i in range(0, len(chunks), 64))
    tokens = np.concatenate([np.array(item.ids, np.uint16) for batch in batches for item in batch])
    np.savez_compressed(options.output_path, tokens=tokens)
    print(f"{len(tokens)} tokens")


if __name__ == "__main__":
    main()
