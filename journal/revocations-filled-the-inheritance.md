# Revoked invitations made a next phase impossible

Found by a model tester of the limits, on real processes.

## How it showed

After `invite --count 70000` and `revoke --label`, `init --keep-workers` failed for good: "the 2 enrolments need 962,709 bytes".

## Cause

All bans go into the next phase's first record, so that no crash can lose a part, and a random ID does not compress below its 12 bytes.

## Options

| Option | Result |
|---|---|
| Further records after the first | Not built. A coordinator's lost disk can leave any prefix, so enrolment would have to wait for the rest, and `start` be repeatable after the first epoch. |
| A Bloom filter | Not built. It refuses some valid invitations, and cannot list them. |
| IDs with a common prefix and a counter | Not built. The limit only moves, and a mistyped ID names another volunteer. |
| Each ID is the hash of the previous one | Chosen. Any consecutive part is a first ID and a count, and the IDs look as before. A volunteer can compute later IDs, with which nobody can join. |

100,000 revoked invitations with ten used ones among them now need under 1,000 bytes. IDs of earlier releases stay random. For those, a rotation is the remedy, which the error names,
because the inheritance omits the IDs whose tickets are invalid anyway.

The size check also left out the stages' member lists, and kept a margin of 10% for them. It now encodes the real inheritance, before the export and again just before the run ends.

## Tests

`test_revoked_invitations_of_one_command_need_a_few_bytes`, `test_ten_thousand_enrolments_fit_into_the_first_record` and `test_ended_run_has_one_successor_and_issues_nothing`.
