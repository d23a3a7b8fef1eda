# `verify --from --extends` said that an honest ledger was forked

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** An export from a signed state, with a checkpoint from before that state, gave "history was forked or rolled back".

**Cause.** A checkpoint that the replay did not meet counted as contradicted.

**Fix.** A checkpoint before the first round after the state gives `ErrCheckpointBeforeStart`. The command still exits with 1, or a forger would start
its export after the checkpoint.

**Wrong guess.** Accepting a checkpoint that equals the state's own root. Former members can sign a state with that root, and continue it with their
old key.

**Cost.** None.

**Test.** `TestVerificationStartsOnlyAtAStateThatAMajorityHasAttested` in verifier.
