# A slow clock in a restarted node's first majority dates its sightings too early

Status: open

Known issue (Ledger and access): A ledger node that restarts in an outage dates the keepalives of that outage too early if it first hears the clocks of a bare majority, one of which is slow. If two nodes do so, a relay's pay moves to earlier slots, in which it may have been down.

**Found by** `TestWrongClockOfANodeWithoutAMajorityMovesNoSighting` in internal/ledger/node, with a restart 5 s behind. One run under load dated the sighting 5 s early. That case depends on timing, and was removed.

**Cause.** `findSlot` in internal/ledger/node dates the waiting keepalives back from the first estimate of the next seal. With a bare majority of restarted nodes that is the slowest clock.
A later member's clock corrects the estimate, but not those dates. Before [the fix for fast clocks](fixed/restarted-node-dates-sightings-ahead.md) only the node's own slow clock had this effect. Now a peer's can too.

**Possible fix.** Date them after the next seal, whose time `findSlot` takes as a lower bound. That changes no rule. The publishers' reports pay for the outage in either case.

**Test.** `TestSlowClockInTheFirstMajorityMovesNoSighting` in internal/ledger/node is the expected failure. In virtual time it passes the peers' clocks to one node, the third after the collector's tick, and simulates the next seal.
With the node's own clock or the first peer's 5 s slow, the reported slot ends 4.5 s before the keepalive arrived. `TestFirstMajorityWithCorrectClocksMovesNoSighting` is the control.
