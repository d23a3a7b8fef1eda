# Ledger nodes that all start with clocks ahead settle future epochs

Status: open

Found by reading the clock rules. This is the part of [majority-clock-settles-future](majority-clock-settles-future.md) that the wait does not cover:
every running member's clock is ahead at its start, or a majority's stay ahead for over ten minutes. The ledger's time then stays ahead
until a restore, or until real time reaches it.

**Why no fix was found.** The nodes have the same disks and the same clock readings as after a power failure of that length, from which
the ledger must resume by itself. Only another source of time, or an operator's consent after every long outage, tells the two apart.
The kernel's time since boot would cover a restart of the process, but not of the host, which is when a clock is usually wrong.

**Test.** `TestClocksThatAllStartAheadMoveNoLedgerTime`, an expected failure.
