# A stale first grant binds a subscription to a closed stream

Status: fixed

**Found by** two independent tests on real processes.

**Symptom.** For 1 to 2 s after a ledger outage the issuers still have their old view. `stream close X`, `stream create X` and `subscribe URL` in that time give the
subscriber the closed stream's messages, and then exit code 4. The new stream's messages reach it neither as messages nor as a gap. A second `subscribe --after 1` gets them all.

**Cause.** A URL has only the stream's name, and the first grant binds a session to a stream ID, also when it is marked `stale`. The issuer refuses the next renewal
(`checkClosure`), and `exchangeGrant` (internal/stream/issuerclient/session.go) and the browser's `acceptGrant` take a grant for a higher ID as the closure too.
The 1 to 2 s are the backoff of the view's watch, `maxBackoff` in client/retry.go.

**Options.** An issuer without the ledger cannot know that a name has moved, so only the last option is complete.

| Option | Result |
|---|---|
| Refuse stale first grants | Not built: no join succeeds during a ledger outage (P7). |
| An issuer with a disconnected view looks the name up before a first grant | Not built: each join waits for the timeout while the ledger is silent. |
| Limit the watch's backoff to 100 ms | After a restart of all ledger nodes, 0 of 4 subscriptions got the closed stream, against 4 of 4 with 2 s; one run each, on a busy machine, with the limit in every daemon. Not kept: it only shortens the interval, changes nothing for a partitioned issuer, and allows 20 times the attempts during an outage. |
| The subscription continues on the name's open stream after a possible gap, [as a publisher does](cached-name-supersedes-standby.md) for a cached name | Chosen. |

**Fix.** The last route states the ledger's time of the closure. If that precedes the first grant, the session joins again by name, and the core starts over
on the open stream from its head. "All grants were stale" would be too wide a condition: a subscription that joined the right stream during an outage must end at a later closure.

**Cost.** The ledger dates a closure by its last seal. So a closure just after a join can look earlier, if the issuer was stale or had missed that seal; the subscription then continues
after a gap where it could have ended. In the other direction, an issuer that is connected, has the last seal, and lags only by the closure itself still binds the closed stream. That is
a race of milliseconds with the closure, or [of seconds in a partition](partitioned-issuer-binds-closed-stream.md), which is since fixed. Continuing there too would make every subscription that a closure follows within one round ignore it.

**Tests.** `TestSubscriptionToAStreamThatHadClosedContinuesOnTheOpenOne` and `TestBrowserContinuesOnTheOpenStreamAfterOneThatHadClosed` in test/datapath, and
`TestSessionWithOnlyStaleGrantsFollowsItsNameToTheOpenStream` in internal/daemon/sponsornode.
