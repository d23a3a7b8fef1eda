# A relay that returns during a late round is paid from that round's start

Status: fixed

**Found by.** The history checker's `served_time`, on an overloaded machine.

**Symptom.** Two relays were dead throughout an epoch of 10 s, and returned 0.6 s after its end, while a round was 3.3 s late. One was paid
for 1.8 s of that epoch, and the other for a unit. The excess is the round's delay, at most a grace.

**Cause.** `markPresent` (internal/ledger/state/presence.go) dates a keepalive by the last seal. In the export, both relays' keepalives lie
between the two seals of the late round.

**First fix.** Under rules 3 a [report carries its date](delayed-report-pays-stopped-relay.md), from the node's monotonic clock, and the next seal leaves the time up to one interval
before it unpaid. That covers a round that is late for wrong clocks, as here, or for a stalled beacon.

**What that left.** A node that has been paused or without a majority since the last seal may have missed the relay's earlier keepalives. A relay that returned at the start of
such a round then looks like one that returned at its end, and both are paid from the start. Dating both by the report would leave the first unpaid while it served,
which breaks the stronger promise.

**Second fix.** The relay [reports when it returned](lost-keepalives-lengthen-unpaid-time.md), which tells the two apart. One that was cut off instead of stopped has no date to report; see
[late-round-lengthens-paid-stop](late-round-lengthens-paid-stop.md).

**Cost.** In a round that is on time, a return is paid from up to a round later than before, which is still before the keepalive arrived.

**Test.** `TestReturnDuringALateRoundPaysNoEarlierDowntime` and `TestReturnDuringALossOfTheMajorityPaysNoEarlierDowntime` in internal/ledger/state.
`TestShortRunKeepsEveryPromise` no longer excuses this bug.
