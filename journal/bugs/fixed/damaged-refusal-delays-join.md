# A damaged refusal delays a join by three minutes

Status: fixed

**Symptom.** An issuer's refusal by datagram has no check beyond UDP's, so one that is altered on its path can make a Go client wait for 3 minutes.

**Found by.** The history checker's probe `joins`, with seed 910402 and `--probe-duration 100s`: one client whose datagrams had flipped bits, in one of ten runs since a refusal must have its exact length.

**Cause.** Inferred from its error, "retry in 3m0s": a refusal precedes any cryptography, and nothing covers its delay.

**Fix.** A refusal ends with a CRC-32. Earlier clients accept only the exact earlier length, so a client states its version in the hello's padding, and the stateless issuer
carries that in the first byte of the cookie.

**Options.** Sending both forms would add a packet to every refusal, just when the issuer's link is full. A cap on unchecked delays would bring a crowd back early.

**Cost.** Four bytes of a refusal, and one of the cookie's 16. The refusal of an earlier issuer remains unchecked.

**Test.** `TestDamagedRefusalStatesNoLongerDelay` and `TestRefusalHasAChecksumFromVersionOneOn` in internal/platform/datagram.
