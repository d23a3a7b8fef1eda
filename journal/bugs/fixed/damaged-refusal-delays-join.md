# A damaged refusal delays a join by three minutes

Status: open

Known issue (Stalls and wrong reports): An issuer's refusal by datagram has no check beyond UDP's, so one that is altered on its path can make a Go client wait for 3 minutes.

**Found by.** The history checker's probe `joins`, with seed 910402 and `--probe-duration 100s`: one client whose datagrams had flipped bits, in one of ten runs since a refusal must have its exact length.

**Cause.** Inferred from its error, "retry in 3m0s": a refusal precedes any cryptography, and nothing covers its delay.

**Test.** `TestDamagedRefusalStatesNoLongerDelay` in internal/platform/datagram, an expected failure.
