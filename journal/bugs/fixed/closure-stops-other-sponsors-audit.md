# A large sponsor's closure stops another sponsor's sentinel for three epochs

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** A sponsor with 60 million deliveries an epoch closed its stream. One with 3 million could then pay for no audit message for three epochs.

**Cause.** The pool kept all charges, and repaid them from the remaining traffic alone.

**Fix.** Under rules 5 a closed stream's part of the past capacities leaves the pool, with the same share of the charges and of the deficit. Debt beyond those capacities stays, and a stream that has just started removes almost nothing.

**Cost.** None was measured. Traffic that falls without a closure still leaves its charges to the remaining sponsors.

**Wrong guess.** To apply this to every fall in traffic. Reports fluctuate, and each fall would forgive charges that the next rise does not bring back (reasoned).

**Test.** `TestClosureLeavesAnotherSponsorItsAuditAllowance` and `TestClosureOfANewStreamErasesNoAuditCharges` in internal/ledger/state.
