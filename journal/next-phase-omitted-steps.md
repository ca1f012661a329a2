# The next phase omitted the last steps

Found by a model tester of the operator's tools, on real processes.

## How it showed

The guide's own `pause` and `init --keep-workers`, on a run with steps of 3.8 s and four in flight, gave the new phase the weights of step 6. The old run ended
after 9 steps, and the exit status was 0.

## Cause

`pause` returns while attempts are open. `init` exported at once, and only its last request, which ends the run, waited for those attempts.

## Options

| Option | Result |
|---|---|
| `pause` waits | Not built. It repairs one order of two commands. A second operator's `resume`, a rollback, or a repetition days after an interruption still change the last step. |
| End the run first, and then export | Not built. The checks of the settings need the exported model, so a typing mistake would end the run. |
| `init` pauses the run, and the end is conditional on the exported step | Not built. A mistake would leave the run paused, and the operator would have to repeat the command after each race. |
| Export, check, end, and export again if the ended run has other weights | Chosen. The result is right in every order, because an ended run cannot change. |

The comparison is of the step and the stages' hashes, so a rollback counts too. The second export replaces the files singly, with `stagewise.json` last, because
`run.toml` names the directory. `start` refuses the phase until the workers are stored, which is the command's last write.

## Cost

Without a pause, the command exports twice, and needs the disk space of a second copy of the weights. On a paused run it first waits up to 60 s for the open attempts, which avoids that.

## Tests

`test_next_phase_has_the_last_step_and_the_current_credentials`, and the [random sequences](command-sequences.md), which compare the hash of the new run's step 0 with the ended run's last step.
