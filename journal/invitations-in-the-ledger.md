# Invitations in the ledger

**Problem.** Only the directory that ran `invite` knew an unused invitation. A second operator could neither list nor revoke it, a lost directory
lost the list, and a leaked invitation stayed valid for good.

## Where the list lives

| Option | Result |
|---|---|
| An invitation is valid only once the ledger has it | The ledger is then complete. But `invite` would fail before `start` and in an outage, which the manual of 0.5.0 allows. Released invitations would need an exception, and a restore would void all later ones. Rejected on paper. |
| The directory is an outbox, and the ledger only lists | Chosen. Validity still rests on the ticket alone. |

One rule, "append each batch that the leader lacks", covers four cases: invitations from before `start`, from an outage, from earlier releases, and
those that a restore discarded. A batch is keyed by its first ID, which is also its file's name, so recording is idempotent and recorded files are not read.
The record is one of `SCHEDULING_RECORDS`: its loss stops no run, because the outbox repeats it.

The price: a second operator's `revoke --label` misses a batch that has not been recorded. `invite` warns of exactly that.

## Expiry

The expiry is in the authenticated ticket, not in the ledger, so it holds for an unrecorded invitation too. The verifier checks it at `Join`.
Released tickets lack the field, and never expire.

The first design refused every expired ticket of an unknown key. That locks out each volunteer who joined after a backup, once the run is restored:
their enrolment is gone, and their ticket has expired since. `Join.is_enrolled` is only the worker's claim. A receipt of the lost history is unforgeable,
so with one the expiry is compared with the time of the backup. Someone who has such a receipt and a leaked ticket that expired after the backup gains one
identity. A restore already reopens the invitations that were used after its backup.

`--expires 1m` is refused, because it reads as minutes and as months. `revoke --label ""` is refused, because an unset shell variable would
select every unlabelled invitation. Labels match exactly, and an error names one that differs only in case or white space.

## The client

`stagewise.Run` calls the same functions as the commands. Each request runs its own event loop, which fails inside a bot's coroutine or a notebook, so
the client then moves it to a thread. The command reads a file if its argument names one. The client never does, because a bot passes on text from strangers,
and the error message quotes a word of the input.
