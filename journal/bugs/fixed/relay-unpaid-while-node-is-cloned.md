# A running relay lost pay while a ledger node had a clone

Status: fixed

**Found by.** The history checker's `epoch_unpaid_time`, in 3 of 8 networks on an overloaded machine.

**Symptom.** Two running relays were unpaid for 3.6 s and 5.3 s, each while one of five ledger nodes had a clone.

**Cause.** [slow-watch-costs-pay-after-outage](slow-watch-costs-pay-after-outage.md), which those builds still had. Both times a ledger outage of
over a grace ended 1 s or 2 s before the clone's partition, which left three of the five API addresses without a majority. Each relay had one
keepalive recorded at the outage's end. The next came over 7 s later, within 0.4 s of the first update in the relay's log. This is inferred from
the export and the logs; the relays log no withheld keepalive.

A third relay, which was unpaid for 1.4 s more than its pause, shows [lost-keepalives-lengthen-unpaid-time](lost-keepalives-lengthen-unpaid-time.md).

**Failed attempts.** The first guess was that a relay keeps sending its keepalives to a copy that cannot replicate them. A node refuses them after 2.5 s, well within the grace.
[silent-minority-costs-relay-pay](silent-minority-costs-relay-pay.md) needs nodes that do not answer, and these logged that they refused calls.

**Test.** `TestLedgerOutageProvesNoLag` in internal/view. Two later networks with six clones left no running relay unpaid, which is weak evidence.
