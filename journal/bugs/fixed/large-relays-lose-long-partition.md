# One or two relays with most of the stake lose the pay for a long partition

Status: fixed

**Found by** a tester of the fixes to pay, on real processes.

**Symptom.** Two relays with 80% of the stake were cut off from the ledger for seven epochs, together with the publisher. Each was paid for 33 s of 100 s. Three such relays were paid in full.

**Cause.** Pay's [outages](../../sighting-outages.md) counted only members. Fewer than three relays are no shared outage for the court, so they left the jury pool after `3 T`, and their outage ended.

**Fix.** The test for a missing majority counts those relays too, in the missing stake and in the total. It changes rules 5.

**Cost.** One or two dead relays with most of the stake and no substitutes delay the refund of their unpaid time, as three did.

**Test.** `TestPartitionOfTwoRelaysIsPaid` and `TestDormantMinorityIsNoOutage` in internal/ledger/state, and `outages/large-relays-lose-long-partition` in test/reproductions.
