# After a long outage, eight epochs' payments had no proof

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** After an outage of 12 epochs, `payment prove` said that the key "was made under rules 1".

**Cause.** A seal ends at most eight epochs, and the beacon signs the ledger's time after it. The builder used the seal's own time.

**Fix.** The builder also tries the time of the seal's last event, which is where such a seal has stopped. That covers stored histories.

**Cost.** Up to twice the pairings for such a round.

**Test.** `TestEveryRoundAfterALongOutageHasAProof` in verifier.
