# A running relay can lose pay while a ledger node has a clone

Status: open

**Found by.** The history checker's `epoch_unpaid_time`, in 3 of 8 networks on an overloaded machine.

**Symptom.** Two running relays were unpaid for 3.6 s and 5.3 s, and a paused one for 1.4 s more than its pause. Each time one of five
ledger nodes had a clone, and twice the ledger had just been without a majority. One relay's log shows that it was marked absent.

**Cause.** Not traced. A relay may keep sending its keepalives to a copy that can no longer replicate them. The two cases after an
outage may instead be [slow-watch-costs-pay-after-outage](slow-watch-costs-pay-after-outage.md).

An independent test did not reproduce it with about 30 clones among five nodes and 24 relays, at `T` = 20 s. It found
[silent-minority-costs-relay-pay](silent-minority-costs-relay-pay.md), which may share the cause: a superseded or isolated node
acknowledges keepalives for `quorumLossTimeout`, 2.5 s, and a silent next node takes 1.5 s more of the grace of 6 s (read).

**Not fixed.** No fix was tried.

**Test.** Only `make robustness` shows it, in some runs.
