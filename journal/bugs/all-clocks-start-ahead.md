# Ledger nodes that all start with clocks ahead settle future epochs

Status: open

Found by reading the clock rules. This is the part of [majority-clock-settles-future](majority-clock-settles-future.md) that the wait does not cover:
every running member's clock is ahead at its start, or a majority's stay ahead for over ten minutes. The ledger's time then stays ahead
until a restore, or until real time reaches it.

**Why no fix was found.** The nodes have the same disks and the same clock readings as after a power failure of that length, from which
the ledger must resume by itself. Only another source of time, or an operator's consent after every long outage, tells the two apart.
The kernel's time since boot would cover a restart of the process, but not of the host, which is when a clock is usually wrong.

**Test.** `TestClocksThatAllStartAheadMoveNoLedgerTime`, an expected failure.

**Independent check.** By reading; no clock was changed. The argument holds when every host reboots, and no fix from the nodes'
disks and clocks alone was found for that. It does not cover three parts of the bug. (1) In a *rolling* restart, as in an upgrade,
there is no outage to mistake the step for. Each restarted node applies live seals that are far behind its clock, and a running
one has monotonic time since its last seal. `limitedClock` nevertheless trusts its first reading, and `clockDispute` yields after
ten minutes. A node that has seen a live seal could start its limit from that seal's time. The guide's restart after a correct
step would then need an explicit setting. (2) A restart of the processes alone is fixable, as the argument admits. (3) The
argument concerns the step, not the time after it. Once a majority's clocks are corrected the nodes know that the ledger is ahead
(`errSlowClocks`), yet it stays stopped, and the only way out is a backup from before the step, which loses acknowledged commands.
A recorded offset between the clocks and the ledger's time, under new rules, would let it continue; the settled epochs would stay settled.
