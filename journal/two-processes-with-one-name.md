# Two processes with one node's name

Found by independent model testers of the ledger and of recovery, on real processes.

## How it showed

- A second `stagewise coordinator` on the leader's directory caused 140 epochs in 20 s, and the ledger file was set
  aside as damaged.
- Two operators each added a `verifier-2`, and gave one coordinator their run file. The ledger then had two disjoint
  majorities, and lost an eviction without any disk fault.

## Cause

A node was only a name. `AddVerifiers` compared the number of verifiers, and any run file could redirect a name.

## Fix

- A node locks its directory.
- A mirror follows a name at one location, so a second copy of a coordinator's bundle waits, and says why.
- `configure` refuses a verifier address that leads to another process than the leader's address does.
- An epoch counts each verifier at its recorded location only. A replacement counts after the other mirrors have stored
  the `Epoch` that names it. Any later quorum with the replaced process sees that record, and treats the process as an
  old disk.

Letting the ledger's addresses override the run files was rejected, because addresses must be able to change, and
differ behind proxies. A random ID on each disk was rejected, because a copied directory has the same one.

## Cost

`configure` fails for a run file with an outdated verifier address. A verifier that moves within a bare majority needs a
[witness](run-file-made-a-complete-copy.md).

## Tests

`test_two_processes_with_one_name_do_not_give_two_majorities` and `test_second_processes_do_not_disturb_the_run`.
