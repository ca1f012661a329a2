# The status misled during stalls

A model tester found both faults with 16 × 30 workers. That run was not repeated.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Five idle verifiers' links had "1% to 37% of the other verifiers' speed". | By reading: with delayed probes, the present rate counts as the link's capacity, and an idle verifier sends almost nothing. | A link is not judged once the oldest attempt has not waited for its verifier for a step time. | `low_rate_shows_a_slow_link` |
| The last refusal's stage was named for two minutes, while the next attempt waited for another. | A refusal took precedence until the next commit. | An overdue attempt names its own wait, unless it is refused too or the run has diverged. | `replaces_the_cause_of_the_last_refusal` |

**Limits.** During its flow, an attempt waits for all stages that have not finished. The status then lists them all, and their links are still judged.
