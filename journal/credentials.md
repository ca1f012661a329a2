# Each node has only its own key

## Problem

One secret derived the authority, every node's key and the key of the invitations, and every bundle and backup held it. A stolen verifier
or a readable backup bucket therefore gave the operator's rights for good: the authority is in 480 invitations, so it could not change.

## Decisions

None of the rejected options was built. They were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| How do workers accept a new authority? | The old authority signs the new one, and servers present that chain. A worker needs no message before the rotation, so it may be offline during several. | A fixed root with a revocation list. The root is the very secret that old backups contain. An announcement before the change misses offline workers. |
| How do nodes refuse old keys? | They trust only their own generation, and clients present no chain. A rotation in progress is an ordinary partition, for which the ledger is already safe. | A list of generations in the ledger. A node with an old disk would accept the stolen key, and could get a forged ledger from it. |
| How do new keys reach the nodes? | The operator copies them, and restarts each node. | Over the run's connections, which the stolen keys authenticate. It would avoid the stall, but the thief could rotate first. |
| How does a verifier check a ticket? | An Ed25519 signature. An invitation is 64 characters longer. | The HMAC, with which each verifier can also create invitations. It stays for tickets of earlier releases, until the first rotation. |
| What admits an enrolled worker after a rotation? | Its key alone. | Keeping the old ticket key, with which a thief could go on enrolling workers. |
| What replaces a lost `my-run`? | A coordinator's own key is accepted for commands, because it can append any record anyway. | A second, operator's key in its bundle, which gains nothing. |

A worker replaces its certificate with the one in each `Admission`. Until then, a thief who can also redirect its traffic can pose as a verifier.

## What had to stay

- The detectors' projections derive from the first secret, and the stored baselines are meaningless without them. Verifiers get the derived values, and a
  backup has them, so that a trial copy has the same statistics. A new phase renews them.
- A local run derives its workers' keys from the secret. A copy with a new secret would have brought its evicted attackers back under new identities, so its backup has the keys.
- The receipt key rotates, because a forged receipt stops the run. After a rotation, the workers' receipts can [still vouch for the disks](rotation-waited-for-the-operator.md).

## Wrong guesses

- That separate keys were enough. A verifier accepted `AppendEntries` from any certificate, so another verifier's key could still have written the ledger.
- That a client learns of outdated credentials from the handshake. In TLS 1.3 the client finishes first, and then sees only a closed connection. It now compares the issuer of the server's certificate.
- That a repeated rotation is always harmless. From an outdated copy of `my-run` it creates a sibling generation, which workers that know the other one refuse. The command first asks the nodes.

## Tests

`tests/deployment/test_credentials.py` rotates on real processes, `tests/transport/test_tls.py` checks each pair of generations, and the simulator has the scenario `rotation`.

Its seeds 0 to 24 pass, with 75 rotations. Deployments that releases 0.3.0, 0.4.0 and 0.5.0 had created and trained were also upgraded, restored, rotated and taken into a second phase,
with their own invitations. The first two also trained on their old bundles before that; 0.5.0 has the same format. The backups were those of 0.4.0 and 0.5.0, because 0.3.0 made none.
