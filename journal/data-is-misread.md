# Ordinary data was misread or cut short

Found by two independent model testers of the connectors. Each command succeeded.

| Symptom | Cause | Fix |
|---|---|---|
| 424 of 1,272 documents were read | `bz2.open` and `lzma.open` take xz padding, or damage at a later stream's start, as the end | A reader over the standard decompressors, which must consume the whole file |
| A linked `train.jsonl` was trained as text; a linked `.bin` lost its index | The link was resolved, and its target had no suffix | The link's name counts, unless only the target shows the format |
| `a.jsonl.00` was read as text | Only the last suffix counted | A shard number is ignored. Any other unknown suffix is refused if the file starts with a JSON object |
| Broken links and empty `.gz` files were skipped | | Both are errors |
| `validation/000.bin` and `test.jsonl` were trained on | Only the names of token files were checked | The relative path of every file is |
| Text beside a `.bin` was omitted; `tokens.bin` hid `tokens/` | Token files took precedence | The first is refused, and a prefix applies only to a path that does not exist |
| A directory of text held out its last files | It is one shard | [Evenly spaced ranges](text-directory-lost-end-tokens.md) |
| Rows kept CRLF and byte-order marks | Only `open` normalized | Rows are normalized too |
| One ID meant two added tokens | The fingerprint omits them | The metadata lists the added tokens that occur |
| `</s>` in text ended a document with Unigram tokenizers | The model has it as a piece | The encoder renames those pieces |
| A pattern below `project [v2]/` matched nothing | The whole path was a pattern | An existing directory is literal |
| `prepare-data` replaced a corpus's own `.meta.json` | Only the `.bin` was checked | All three files are |
| `utf-16-le` kept the byte-order mark | Only some codecs remove it | The reader does |
| 12,000 sources gave an unreadable run file | A limit of 1 MiB | 16 MiB |

## Rejected

- **pyarrow for archives.** It has no xz, and is optional.
- **Resolving only a link's parent.** A link to a token file whose companions are beside the target would then be misread.
- **One shard for each text file.** A file shorter than a sample would never be trained on.
- **Comparing all added tokens.** A base model and its chat variant often rename reserved tokens that no corpus has.
- **A low score for Unigram's special pieces.** The unknown token's score is lower still, so the piece wins if `<` is not in the vocabulary.
- **Changing the samples of stored runs.** Their held-out data would become training data. They keep `data.reader_version = 1`.

**Cost.** A directory that mixes formats, or has a file named like evaluation data, needs a pattern. Files of `zstd --long=31` are still refused.

**Tests.** `tests/data/test_ordinary_files.py`.

## What a second tester found in these fixes

- `reader_version = 1` skipped the old check for `val.bin`, and did not keep the old selection of files, so a stored run refused its unchanged data.
- The check for an [incomplete copy](incomplete-data-becomes-the-runs.md) was skipped behind a symbolic link, and missed a preallocated file.
- A revision with a larger `validation_fraction` made trained tokens held-out: 3.84 in place of 9.45. It is refused while a source stays.
- A run on tokens of an unknown tokenizer could change to bytes.
- The export of an earlier step had only a later revision's end token. Each mixture keeps its own.
