# The last step got the data history of a discarded pin

Found by a model tester of the operator's tools, on separate processes.

**Symptom.** A run's last step was pinned, rolled back, and trained again on another corpus. `evaluate` and `init --from-run` used the new weights with the pin's data periods.
With a higher `data.validation_fraction`, the held-out loss of the same weights fell from 4.366 to 3.019, on random text with 3.26 nats a letter. `export` took its end tokens from the wrong periods too.

**Cause.** Two sets of weights had one number. The weights were selected by the operator's argument, where no step means the last one, and the periods by the number.

**Fix.** The periods, the sample position and the lineage are selected by the same argument as the weights. The tester's script now gives 4.366 all three times.

`init --from-run` also read the ledger again for the lineage after its export, so a rollback in between could cut the periods. It now uses the state from which it took the weights.

**Cost.** None. A `trained-data.json` that was written with the fault stays wrong, so derive that run again.

**Test.** `test_last_step_does_not_get_the_data_of_a_discarded_pin_with_its_number`. The model of the operator's procedures never changes the data, so it lacks this case.
