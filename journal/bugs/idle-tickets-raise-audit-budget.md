# Idle tickets earn audit messages

Status: open

Known issue (Droppers): Billed accounts that hold tickets of the busiest streams, and receive nothing, raise audit traffic to 1.6% of the real deliveries.

**Found by.** The statistical trials.

**Symptom.** Billed liars are 15% of the accounts of 100 relays, all on the busiest streams. Audit messages are 1.5% to 1.65% of the other accounts' deliveries, in six seeds.
Their receipts are only a tenth of that. Spread over all streams, the same liars keep it under 1%.

**Cause.** The ledger's deliveries are each stream's messages times its tickets, and the trials' liars receive nothing. Their tickets raise [the pool](../audit-pool.md), and their reports make the sentinel spend it.
Free accounts [have a limited weight](../free-accounts.md); billed ones have none.

**Not fixed.** Only a relay knows whether a ticket is connected, and colluders that understated that would shrink the audit. Rules 3 credited at most 37,500 deliveries for each relay and epoch. That held
this case to 1.1% to 1.4%, but only at about that load, and it starved the audit of fast streams.

**Test.** `TestOpenBugs/idle-tickets-raise-audit-budget` in internal/sim/trials, an expected failure in virtual time.
