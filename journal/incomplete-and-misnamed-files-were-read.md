# A token file without its index, and misnamed JSON Lines, were read wrongly

A model tester saw both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A prepared `.bin` without its `.idx` passed `init` as one document | With uint16 tokens, it is also a valid nanoGPT file | New data and `evaluate --data` are refused if the `.meta.json` has no `.idx`. A stored run continues. | `uint16_file_without_its_index` |
| JSON Lines was tokenized as raw text if it was named `c.jsonl.txt`, or had an unknown suffix and a blank first line | The check for a JSON object read only the first line, and only for unknown suffixes | It skips blank lines, and covers such names. `--format text` still reads them as text. | `ambiguous_or_empty_file` |
