# A clean publisher restart reports a possible gap when one relay is down

Status: fixed

**Found by** the history checker, and reproduced by an independent test of clients' histories.

**Symptom.** One of five relays is killed between two `publish` commands that exit with 0. The subscriber prints every line, reports a
possible gap, and so exits with 1. No message is lost.

**Cause.** A run is certain only if every relay is a witness. A relay that has merely restarted now is one, because it stores its run.

**No fix is possible** while both of these hold: a majority confirms, and one honest relay suffices for a confirmed message to be delivered or
reported. In a second history, a standby got messages confirmed by the relay that is now down and by two liars, who then show the earlier
`RunEnd`. The publisher, its disk, the ledger, the issuers and every subscriber have the same inputs in both. The second needs the report,
so the first gets it too.

**Options that give up one of the two.** Requiring three quarters of the relays before a run confirms tolerates one that is down, but fails every
`Flush` of a start with two down, and is unsafe beside a publisher of the second release, which confirms with three. Waiting for the relay
to return delays the report without a bound. See [sequence-numbers](../../sequence-numbers.md).

**Independent check.** The argument holds, by reading. It also needs a standby to get messages confirmed without the ledger and the issuers,
which could otherwise record its run. Streams must flow during a partition, so that option is closed too.
relays and the report in the second, and has the first as an expected failure.

**Fix.** [The ledger orders the runs](../../registered-runs.md). The ledger has the predecessor's end, so no relay is asked. `TestCleanRestartIsQuickAndHasNoGapWithAMinorityDown` tests it.
