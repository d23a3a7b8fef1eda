# Ledger nodes that all start with clocks ahead settle future epochs

Status: fixed

Found by reading the clock rules. This is the part of [majority-clock-settles-future](majority-clock-settles-future.md) that the wait
does not cover: the nodes restart together, and every running member's clock is ahead at its start, or a majority's stay ahead for over
ten minutes. The ledger's time then stays ahead until a restore, or until real time reaches it.

**Why no fix was found at first.** The nodes have the same disks and the same clock readings as after a power failure of that length, from which
the ledger must resume by itself. Only another source of time, or an operator's consent after every long outage, tells the two apart.

**Not built.** The kernel's time since boot could carry the limit across a restart of all processes without a reboot. It stands still
while a virtual machine is paused or saved, so such an outage has the same readings as a wrong step, and the ledger would then follow
it at a tenth of real time until an operator acts.

**Fix.** The relays are that other source. A keepalive carries the relay's clock, and a member consents to a step of over two minutes only
once most of the stake that it hears agrees; see [one-lying-node](../../one-lying-node.md). If no relay calls for two keepalive
intervals, or most share the wrong clock, the step still happens. The threat model states that. The recorded offset below was not built.

**Tests.** `TestClocksThatAllStartAheadMoveNoLedgerTime`, which had no relay and now has some, and
`TestRelaysKeepNodesThatAllStartAheadFromSettlingTheFuture` on real nodes.

**Independent check.** By reading; no clock was changed. The argument holds when every host reboots, and no fix from the nodes' disks
and clocks alone was found for that. It did not cover a rolling restart, which is [fixed](rolling-restart-follows-wrong-clocks.md).
Also, the argument concerns the step, not the time after it. Once a majority's clocks are corrected the nodes know that the ledger is
ahead (`errSlowClocks`), yet it stays stopped, and the only way out is a backup from before the step, which loses acknowledged
commands. A recorded offset between the clocks and the ledger's time, under new rules, would let it continue; the settled epochs would
stay settled.
