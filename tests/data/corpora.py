"""Token files, tokenizers and configurations for the data tests."""

import json
import struct

import numpy as np
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers, processors, trainers

from stagewise.config import DataConfig, DataSource, ModelConfig, RunConfig, TrainingConfig

DOCUMENTS = [
    "The first document.\n\nIt has two paragraphs.\n",
    "Zürich, 東京 and naïve café text",
    "def add(left, right):\n    return left + right\n",
]


def create_config(*sources, validation_fraction=0.1, seed=0, **model_fields):
    """Each source is a path, or a path and a weight."""
    pairs = [source if isinstance(source, tuple) else (source, 1.0) for source in sources]
    return RunConfig(
        model=ModelConfig(**{"sequence_length": 8, "vocabulary_size": 65536, **model_fields}),
        training=TrainingConfig(seed=seed),
        data=DataConfig(
            sources=tuple(DataSource(path=str(path), weight=weight) for path, weight in pairs),
            validation_fraction=validation_fraction,
        ),
    )


def write_nanogpt_file(path, tokens):
    np.array(tokens, "<u2").tofile(path)
    return path


def write_llm_c_file(path, tokens, magic=20240520, version=1, dtype="<u2"):
    header = np.zeros(256, "<i4")
    header[:3] = magic, version, len(tokens)
    path.write_bytes(header.tobytes() + np.array(tokens, dtype).tobytes())
    return path


def write_megatron_file(path, documents, dtype_code=4, dtype="<i4"):
    """Independent of the product's writer."""
    lengths = [len(document) for document in documents]
    offsets = [sum(lengths[:index]) * np.dtype(dtype).itemsize for index in range(len(lengths))]
    count = len(documents)
    index = b"MMIDIDX\0\0" + struct.pack("<QBQQ", 1, dtype_code, count, count + 1)
    index += struct.pack(f"<{count}i{count}q{count + 1}q", *lengths, *offsets, *range(count + 1))
    path.with_suffix(".idx").write_bytes(index)
    np.concatenate(documents).astype(dtype).tofile(path)
    return path


def write_tokenizer(directory, style="byte_level", vocabulary_size=300, extra_words=()):
    """Trains a small tokenizer in the style of GPT-2 (`byte_level`) or Llama 2."""
    tokenizer = Tokenizer(models.BPE())
    alphabet = []
    if style == "byte_level":
        tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
        alphabet = pre_tokenizers.ByteLevel.alphabet()
    else:
        steps = [normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")]
        tokenizer.normalizer = normalizers.Sequence(steps)
        tokenizer.post_processor = processors.TemplateProcessing(
            single="<s> $A", special_tokens=[("<s>", 0)]
        )
    trainer = trainers.BpeTrainer(
        vocab_size=vocabulary_size,
        special_tokens=["<s>", "</s>"],
        initial_alphabet=alphabet,
        show_progress=False,
    )
    tokenizer.train_from_iterator(["\n", *" ".join(DOCUMENTS).split(), *extra_words], trainer)
    directory.mkdir(exist_ok=True)
    tokenizer.save(str(directory / "tokenizer.json"))
    settings = {"eos_token": "</s>", "tokenizer_class": "PreTrainedTokenizerFast"}
    (directory / "tokenizer_config.json").write_text(json.dumps(settings))
    return tokenizer
