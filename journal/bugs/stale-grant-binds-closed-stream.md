# A stale first grant binds a subscription to a closed stream

Status: open

Known issue (Stalls and wrong reports): If a stream is closed and created again while no issuer follows the ledger, a new subscriber reads the closed one, and then ends as if the name were closed.

**Found by** an independent test on real processes, in four of four directed cases.

**Symptom.** For 1 to 2 s after a ledger outage the issuers still have their old view. `stream close X`, `stream create X` and `subscribe URL` in that time give the
subscriber the closed stream's messages, and then exit code 4. The new stream's messages reach it neither as messages nor as a gap. Subscribing again works.

**Cause.** A URL has only the stream's name, and the first grant binds a session to a stream ID, also when it is marked `stale`. `exchangeGrant`
(internal/stream/issuerclient/session.go) takes a later grant for a higher ID as the closure.

**Not tried.** A session whose grants were all stale could continue on the higher ID after a possible gap, [as a publisher does](fixed/cached-name-supersedes-standby.md) for a cached name.
Refusing stale first grants would stop all joins during a ledger outage.

**Test.** `TestSessionWithOnlyStaleGrantsFollowsItsNameToTheOpenStream` in internal/daemon/sponsornode is an expected failure.
