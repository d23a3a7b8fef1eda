# A restore with `--lost-members` during a key change stops the beacon for good

Status: fixed

**Found by.** An independent test of the ledger's clocks, disks and restores, on real processes.

**Symptom.** A backup from just after `admin add-member` of a fourth member was restored without members 3 and 4. No
round was revealed again, and no member could be removed.

**Cause.** The restore counted only the holders of the active key, of which two of three remained. The approved pending
key, of which two of four remained, became active after the next round.

**Fix.** The key is also discarded if too few holders remain of a pending key that is approved or can still be, and of
the first key while none is active.

**Rejected options.** Dropping only the pending session would keep the chain of keys for `verify`, but the lineage's
record cannot express that without new rules.

**Cost.** In this case `verify` needs a checkpoint, as after any discarded key.

**Test.** `TestLineageStartsWithVotersThatCanRunAndSign` in internal/ledger/machine/durable.
