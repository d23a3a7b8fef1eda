# A pause that follows a ledger outage costs more than its length

Status: fixed

**Found by** `TestShortRunKeepsEveryPromise`, in one of four runs. A relay was paused for 8.83 s, 0.7 s after all ledger nodes had restarted, and was unpaid for 9 s.

**Wrong guess.** That the relay had not reconnected before the pause, so that the pay rule had to change. The export's sightings show the opposite:
nodes listen before they have a leader, and the pause's *start* was dated correctly. Its *end* was seen up to 2.3 s late.

**Cause.** A relay whose view lags sends no keepalive. The outage had raised the backoff of the view's watch to its limit of 2 s, and the pause timed out the
attempt in progress. After the pause the relay slept for that backoff. A sighting covers only one slot before its own, which is 1 s with epochs up to 60 s.
With the default 10 s nothing was lost.

**Fix.** The watch of a daemon's view backs off for at most a quarter of a slot, as keepalives do. The limit stays 2 s with epochs of 480 s or more. The pay rule is unchanged.

**Measured.** Seven restarts of five nodes, each followed within 1.5 s by pauses of 8.83 s of six relays; epochs of 10 s:

| | Pauses whose covered time resumes after their end | Longest unpaid time |
|---|---|---|
| Before | 13 of 42 | 9 s |
| After | 0 of 42 | 7 s |

**Other options** (not built).

- Count the backoff from the start of an attempt. It misses an attempt that fails at once on a connection that the node has closed during the pause.
- Cover more slots before a sighting. Every stop would be paid for longer.
- Send keepalives while the view lags, marked as such. Sightings would need a second bitmap, and a relay that refuses its new streams would be paid.

**Test.** `TestBackoffOfKeepAlivesAndViewsStaysBelowThePresenceInterval` in client, in virtual time. It fails without the fix.
