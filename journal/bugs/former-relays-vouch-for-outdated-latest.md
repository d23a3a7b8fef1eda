# --latest trusts a stale route whose relays still have a publisher

Status: open

Known issue (Lost messages): If the issuers and a stream's relays lose the ledger, and the stream moves to substitutes, `--latest` returns a replaced value without a gap for as long as a publisher stays at the former relays. That is about 3 s if it follows the move, and the whole partition if it is cut off too and a standby takes over.

**Found by** the tester of [the first fix](fixed/stale-route-gives-outdated-latest.md), on real processes. The fourth release reports no gap on any stale route.

**Promise.** `--latest` delivers the stream's last message, or a gap precedes its values.

**Symptom.** `subscribe --latest --count 1` printed the old value and exited with 0:

| The earlier publisher | Wrong answers |
|---|---|
| Is cut off too, and a standby confirms at the substitutes | All, also 30 s later |
| Follows the move | Those of the first 2.5 s after the move, in three runs, one of them with epochs of 600 s. Later ones had the gap |

**Cause.** `hasLatestProof` in internal/stream/subscribercore takes one acknowledgement without a stall, or a new frame, as proof that a stale route is current. A relay states only that some publisher is connected.
A publisher keeps its link to a former relay for `DrainDelay`, and a replaced one does not know of its successor.

**Options, none built.** A gap on every stale route closes both cases, but gives one to every `--latest` while the whole ledger is down, also on live streams. It leaves the 10 s in which an issuer has not yet noticed its partition.
A publisher that stated its last contact with the ledger could vouch for the route, which needs a new field.

**Test.** `outages/former-relays-vouch-for-outdated-latest` in test/reproductions, an expected failure.
