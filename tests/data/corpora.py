"""Token files, tokenizers and configurations for the data tests."""

import json
import random
import struct

import numpy as np
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers, processors, trainers

from stagewise.config import DataConfig, DataSource, ModelConfig, RunConfig, TrainingConfig
from stagewise.data.documents import ReadOptions
from stagewise.data.preparation import prepare_token_file
from stagewise.data.tokenizer import load_tokenizer

DOCUMENTS = [
    "The first document.\n\nIt has two paragraphs.\n",
    "Zürich, 東京 and naïve café text",
    "def add(left, right):\n    return left + right\n",
]


CHAT_TEMPLATE = (
    "{% for message in messages %}<s>{{ message.role }}\n{{ message.content }}</s>\n{% endfor %}"
    "{% if add_generation_prompt %}<s>assistant\n{% endif %}"
)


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


def write_chat_tokenizer(directory, template=CHAT_TEMPLATE):
    tokenizer = write_tokenizer(directory)
    (directory / "chat_template.jinja").write_text(template)
    return tokenizer


def write_conversations(path, conversations):
    """The texts of a conversation alternate between the user and the assistant."""
    roles = ("user", "assistant")
    records = [
        {
            "messages": [
                {"role": roles[index % 2], "content": text} for index, text in enumerate(item)
            ]
        }
        for item in conversations
    ]
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def write_chat_token_file(directory):
    """Some prompts are longer than a sample, and some replies are empty."""
    generator, words = random.Random(0), " ".join(DOCUMENTS).split()
    conversations = [
        [" ".join(generator.choices(words, k=generator.choice([0, 2, 6, 20]))) for _ in range(2)]
        for _ in range(2000)
    ]
    write_chat_tokenizer(directory / "tokenizer")
    files = [write_conversations(directory / "chat.jsonl", conversations)]
    tokenizer, path = load_tokenizer(str(directory / "tokenizer")), directory / "chat.bin"
    prepare_token_file(files, ReadOptions("chat", "messages"), tokenizer, path)
    remove_longest_conversation(path)
    return path


def remove_longest_conversation(token_file):
    """Like a file of an earlier release, it is then accepted at any sequence length."""
    metadata = json.loads((path := token_file.with_suffix(".meta.json")).read_text())
    del metadata["longest_conversation"]
    path.write_text(json.dumps(metadata))
