# A derived run kept a stale `data.split_length`

Found by independent model testers of the operator's tools.

**Symptom.** A second `init` with new text and 512 tokens a sample kept a `data.split_length` of 65. `init --from-run` also overwrote an explicit value.

**Cause.** Only the first command selected the length, from only the last run. A sentence in the manual was no fix.

**Fix.** `trained-data.json` has each earlier run's length. Until the run starts, every `init` selects that of the last run that had some of the text, or 0.
A value that no earlier run had is the operator's, and stays. A started run keeps its length, because another one would move its own held-out ranges.

**Cost.** Such an `init` reads the data once more.

**Tests.** `test_repeated_init_selects_the_split_length_for_the_current_text` and `test_derived_run_keeps_an_explicit_split_length`.
