# A relay whose link to the ledger becomes slow loses all pay

Status: fixed

**Found by.** An independent test of the ledger and presence.

**Promise.** Unpaid time never exceeds the real downtime.

**Symptom.** With `T` = 60 s, a proxy delayed everything that a running relay sent to the ledger by 2 s, for 40 s. Its keepalives still arrived every second, and its
data path was untouched. It was unpaid for 39 s. Without the delay it was paid in full, and the second release pays it in full with the delay.

**Cause.** The fix of [delayed-report-pays-stopped-relay](delayed-report-pays-stopped-relay.md) makes a node ignore a keepalive that took over an interval longer than the last answered one.
`sendKeepAlive` (internal/ledger/daemoncalls/keepalive.go) updates `nodeStartTimes` only from a response. Once the round trip exceeds the attempt's timeout of 1.5 intervals, no
response arrives, so every keepalive is stale for as long as the delay lasts. Only a node that has never answered the relay still counts them. With the default epoch the
delay would have to exceed 10 s, and the round trip 15 s (read).

**Fix.** A node ignores a relay's old keepalives only for half an interval after the first. A socket's backlog arrives at once, whereas a slow path keeps delivering.

**Rejected option.** Letting a call outlive its attempt would correct the date only after a round trip, in which the grace can end.

**Cost.** A stopped relay's backlog that arrives in parts counts as a keepalive, as it did in the second release.

**Test.** `TestKeepaliveThatWaitedInASocketIsIgnored` and `TestDelayedKeepalivesCountOnlyIfTheyKeepArriving` in internal/ledger/node.
