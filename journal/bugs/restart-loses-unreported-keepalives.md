# A ledger node that stops loses the keepalives that it has not reported

Status: open

Known issue (Ledger and access): If the ledger's nodes stop before they report keepalives, only a publisher's report gets the relays paid for that time.

**Found by** the history checker, with 97 ms unpaid between two stops of the ledger. The [fix](fixed/short-return-of-the-ledger-is-unpaid-time.md) lists up to two such slots as unobserved, and does not pay them.

**Promise.** Keepalives that the nodes hear without a quorum are paid.

**Cause.** A node keeps up to 180 unreported slots in memory only. The time stays unpaid if the stream's publisher does not run, or ends and never starts again from the same directory.

**Possible fix.** Store the queue, at one write for each slot. It was not tried. While no node and no publisher runs, only the relay knows that it did.

**Test.** `TestKeepaliveOutlastsARestartWithoutAMajority` in internal/ledger/node, an expected failure.
