# A stale first grant binds a subscription to a closed stream

Status: open

Known issue (Stalls and wrong reports): If a stream is closed and created again while no issuer follows the ledger, as in the first seconds after a ledger outage, a new subscriber reads the closed one, and then ends with `ErrUnknownStream` although the name is open. Subscribe again.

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
| The subscription continues on the name's open stream after a possible gap, [as a publisher does](fixed/cached-name-supersedes-standby.md) for a cached name | Not built; see below. |

The last option needs a change in both clients:

- The session cannot just accept the higher ID. The core, the links and the keys belong to the closed stream's scope, so the driver must replace them, after the drain.
- "All grants were stale" is too wide a condition. It also holds, until the first renewal, for a subscription that joined the right stream during an outage, which must end at a later closure.
  The refusal has to state whether the closure preceded the first grant.

**Test.** `TestSessionWithOnlyStaleGrantsFollowsItsNameToTheOpenStream` in internal/daemon/sponsornode is an expected failure.
