# Once a crashed publisher's successor has closed, the gap at each start never ends

Status: fixed

**Found by.** A tester of the clients, with real processes.

**Effect.** 90 s after `declare-dead`, with a `max_offline` of 5 s, a new subscription still had a gap.

**Cause.** The successor's `RunEnd` is signed as overlapping, and stays the last frame.

**Fix.** Under rules 5 the route's `run_status` states when the overlap of a finished last run ends, and a Go subscriber compares that with its grant's time.

**Cost.** Up to three route changes for such a stream. The JavaScript package keeps the gap, because the signature of a grant cannot cover the field without failing in released browsers.

**Wrong guess.** Clearing the flag in the `RunEnd` would hide losses; that is the second planted bug.

**Test.** `TestRouteStatesWhenTheOverlapOfAnEndedRunIsOver` in internal/ledger/state, and the planted bugs `overlap-never-ends` and `overlap-ends-with-the-run` in internal/sim/streamsim.
