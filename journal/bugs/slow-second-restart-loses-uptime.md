# A relay that serves in a late round and then stops again is unpaid for longer than it was down

Status: open

**Found by** an independent test of the ledger and the commands.

**Promise.** A relay's unpaid time never exceeds its real downtime.

**Symptom.** Three absent relays return at the start of a ledger pause of 5 s, serve, and stop for 4.5 s just before its end. In two runs they were down for 14.7 s and 14.3 s,
and unpaid for 15.9 to 16.6 s. Without the pause they were unpaid for 7 s. In one run of commit a889453 they were down for 15.4 s, and unpaid for up to 15.3 s.

**Cause** (read). `expireInterruptions` forgets an interruption after two intervals of rounds, and `limitEarlierUptimes` then drops the reported uptime. So the fix of
[second-restart-postpones-return](second-restart-postpones-return.md) covers only a second stop that ends by then. The round is observed, so the publisher's report does not count.

**Test.** test/reproductions/core/slow-second-restart-loses-uptime.sh.
