# A relay that returns during a late round is paid from that round's start

Status: open

**Found by.** The history checker's `served_time`, on an overloaded machine.

**Symptom.** Two relays were dead throughout an epoch of 10 s, and returned 0.6 s after its end, while a round was 3.3 s late. One was paid
for 1.8 s of that epoch, and the other for a unit. The excess is the round's delay, at most a grace.

**Cause.** `markPresent` (internal/ledger/state/presence.go) dates a keepalive by the last seal. In the export, both relays' keepalives lie
between the two seals of the late round.

**Not fixed.** No fix was tried. Dating the keepalive by the next seal would leave a relay that returned early in the round unpaid while it ran, which breaks
the stronger promise. A presence report would have to carry its own time, and this round was late because a majority of the clocks was wrong.

**Test.** `TestReturnDuringALateRoundPaysNoEarlierDowntime` in internal/ledger/state, an expected failure. `TestShortRunKeepsEveryPromise`
logs pay that this bug explains.
