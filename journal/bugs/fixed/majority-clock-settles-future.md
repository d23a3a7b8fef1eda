# A majority that started with clocks ahead settled future epochs and stopped the ledger

Status: fixed

Found by reading the clock rules, and reproduced by an independent test of the ledger.

**How it showed.** Two of three nodes ran for 12 s with clocks two hours ahead. The ledger settled 12 epochs, and once the clocks were
correct it sealed no round and rejected every transaction as expired.

**Cause.** A node limits forward steps of its clock only after its first reading, and the leader followed the majority at once.

**Fix.** A step of over two minutes now waits while a running member's clock lies between the ledger's time and two minutes before the
majority's, and for one report interval while a member is silent. The wait ends after ten minutes, which is time for a booted host's
clock to be synchronized.

**Rejected.** Waiting without a limit lets one slow clock stop the ledger after a long outage: the nodes see the same clocks in both
cases. Sealing on the slower clock meanwhile would date the outage wrongly for publishers' reports.

**What remains.** See [all-clocks-start-ahead](all-clocks-start-ahead.md).

**Cost.** After an outage of over two minutes, rounds resume up to 6 s later if a member is down, and up to ten minutes later if one
member's clock is over two minutes slow but not behind the last round. Transfers are served meanwhile.

**Test.** `TestLargeStepWaitsWhileAMemberContradictsIt`.
