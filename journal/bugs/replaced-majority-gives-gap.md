# The replacement of a crashed majority reports a gap

Status: open

**Found by** an independent test of the publishers and subscribers.

**Promise.** A subscriber that keeps up has no gap while one reachable relay is honest.

**Symptom.** Three of a stream's five relays crash, and the ledger replaces them. The only publisher keeps running, and the other two relays
deliver every message. Each subscriber reports a possible gap, so `subscribe` exits with 1. The second release reports none.

**Cause.** The publisher cannot exclude that a standby has taken over on the three relays, so it starts an uncertain run. That is the stated cost of
the fix for [move-during-partition-revives-run](move-during-partition-revives-run.md).

**Not fixed.** Undoing that fix would bring back a silent loss, which is worse. Nothing else was tried.

**Test.** test/reproductions/clients/replaced-majority-gives-gap.sh.
