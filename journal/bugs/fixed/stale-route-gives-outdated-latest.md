# --latest prints a replaced value when the issuer has an old route

Status: fixed

**Found by** a tester who checked a record of requests against the promises.

**Symptom.** The issuer and a stream's relays lost the ledger, which moved the stream to substitutes. The publisher followed, and confirmed a new value. `subscribe --latest --count 1` printed the old one, and exited with 0.

**Cause.** A majority of the grant's route counted as proof, although the grant was marked as stale and every relay declared a stall.

**Fix.** With a stale grant, the proofs count only if a relay has a publisher. Otherwise a possible gap precedes the values. Both cores have the rule.

**Cost.** While the whole ledger is down, `--latest` on a stream without a running publisher takes 2 s more and reports a possible gap: a subscriber cannot tell that from a partition.

**Rejected.** Requiring a frame that follows the first answer would give that gap on every idle stream. Excepting a run's end would miss the next publisher on the new route.

**Test.** The two scenarios `latest_of_a_stale_route_*` in internal/stream/subscribercore, whose vectors the browser core replays.
