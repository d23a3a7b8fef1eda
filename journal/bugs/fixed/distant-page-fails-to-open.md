# A page cannot open its 240 subscriptions at a round trip of 250 ms

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** `Watchlist.open` of 240 named streams threw after 20 s, while every relay was healthy.

**Cause.** A browser runs one handshake at a time for each host and port. The wait for that turn counted toward the link's timeouts, so links were abandoned and
backups lengthened the other queues. The Go core has events for a queued dial, which the port lacked.

**Fix.** The port has them. Each handshake that succeeds restarts the timeouts of those behind it, and `openTimeoutMs` during a subscription's first dial. A
wait behind an unanswered handshake counts as before. The watchlist then opened in 36 s.

**Cost.** `open` can take longer than `openTimeoutMs`. A dial that has been queued is overdue after 2.5 s without progress, in place of 0.5 s.

**Also.** A watchlist of 241 named streams threw, where the guide promises an event. It now reports one.

**Test.** web/subscriber/test/handshake_queue.test.ts, the scenario `queued_join_dials_only_its_primary` of internal/stream/subscribercore, whose vector the
port replays, and web/subscriber/test/watchlist.test.ts.
