# A slow clock in a restarted node's first majority dates its sightings too early

Status: fixed

**Found by** `TestWrongClockOfANodeWithoutAMajorityMovesNoSighting` in internal/ledger/node, with a restart 5 s behind. One run under load dated the sighting 5 s early.

**Cause.** `findSlot` in internal/ledger/node dates the waiting keepalives back from the first estimate of the next seal. With a bare majority of restarted nodes that is the slowest clock.
A later member's clock corrects the estimate, but not those dates. Before [the fix for fast clocks](restarted-node-dates-sightings-ahead.md) only the node's own slow clock had this effect. Now a peer's can too.

**A second cause.** `TestWrongClockOfANodeWithoutAMajorityMovesNoSighting` failed once under load, with a sighting 1.4 s after its keepalive. A leader whose clock is ahead may seal two rounds and 2 s
ahead of the majority. If that seal preceded the collector's tick, `findSlot` dated the waiting keepalives back from it.

**Fix.** A seal dates only what follows it. Earlier keepalives wait until the range of times that a majority's clocks support is at most half a slot wide, or for one epoch. No rule changes.

**Cost.** While a bare majority's clocks disagree, a restarted node reports the outage's keepalives an epoch late, and current ones from the next seal on. If no other member returns in that epoch, it still dates
the former by the slower clock, or by the seals. Two clocks cannot show which of them is wrong.

**Wrong guess.** That it suffices to date them after the next seal. That is the second cause.

**Test.** `TestSlowClockInTheFirstMajorityMovesNoSighting` and `TestSealOfAFastLeaderMovesNoEarlierSighting` in internal/ledger/node, in virtual time.
