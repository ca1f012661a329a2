# Workers and relays did not know the added verifiers

## Workers

A worker learned the verifiers' addresses only from its `Admission`. Adding or removing another verifier does not end its session,
which can last for weeks. On real processes, a run began with two verifiers, added two and removed the second. Then the first was killed.
The two new ones were a majority and took over both stages, but stage 0's workers knew only the removed and the killed verifier.
The run stalled with "no verified live worker", and no restart of a worker would have helped, because it had stored the same list.

Random faults with additions and removals had not shown it: their other operator commands and faults made the workers rejoin every few seconds.
It was found by asking which node keeps an address list, and when that list is refreshed.

| Option | Result |
|---|---|
| Close all sessions when the members change | No new message, but every worker repeats its link measurement. Not built. |
| Add the addresses to each receipt | About 500 bytes a second for each worker. Not built. |
| A `VerifierAddresses` notification when the list differs from the one last sent | Chosen. The worker also stores it for its next start. |

A worker that is offline while all verifiers that it knows are replaced still cannot find the run.

Test: `test_connected_workers_learn_of_the_verifiers_that_replace_all_others`.

## Relays

After all nodes had restarted, a relay exited with `KeyError: 'verifier-3'`. The verifier that answered took the stage's owner from
its ledger, and the addresses from its peers. Those include an added verifier only once the verifier follows the ledger, which is a moment later.
Both now come from the ledger. The relay also skips an owner without an address, because a restored placement can name a removed verifier.

Test: `test_relay_waits_while_its_owner_has_no_address`.
