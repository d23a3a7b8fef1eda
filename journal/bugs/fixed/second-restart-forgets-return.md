# A relay that restarts twice around a late round is unpaid for the time between

Status: fixed

**Found by** an independent test of a relay's paid and unpaid time.

**Promise.** A relay's unpaid time never exceeds its real downtime.

**Symptom.** Three absent relays return at the start of a ledger restart of 5 s, serve for 4 s, and restart at once. They are down for 9.7 s in all, and lose the pay for 11.3 s.
Without the second restart they lose less than their downtime. Commit a889453 has the fault too.

**Cause** (read). `newUptimeTracker` (internal/view/uptime.go) knows only the heartbeat file's time, so a restart forgets a stop that no node has acknowledged. The relay
reports the second stop, and the ledger takes its end for the end of the absence. The round is observed, so the publisher's report does not count. The excess is below one grace.

**Fix.** That of [second-restart-postpones-return](second-restart-postpones-return.md), which has the same cause, cost and tests. On real processes the relays were then down for 9.4 s, and unpaid for 6.5 s.
