# A cut of 3 s leaves a watchlist's link congested for good

Status: fixed

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../../testing/README.md).

- **Severity:** high: streams fall ever further behind, after an ordinary fault.
- **Promise:** D33, D37, B21.
- **Trigger:** a watchlist of 500 streams uses 6.5 of its link's 10 Mbit/s. The link is cut for 3 s.
- **Expected:** it catches up within about 20 s.
- **Got:** 100 to 120 s later the link is still full, with 1,259 dials in 20 s, 11,927 of 13,000 messages, and delays of 65 s that still rise. Relays send each message three times. At 50% load it stays congested too; at 43% it recovered.
- **Cause:** queueing makes primaries silent, so each subscription dials backups that replay its backlog, and closes links after 5 s with data in flight (subscribercore/link_timers.go:49, feeds.go:121). The only brake on such dials measures the wait for a processor, not the link (subscriber/event_gate.go:51).
- **Runs:** 3 of 3.
- **Control:** a second watchlist on an equal, uncut link has 10 dials and 0.2 s. With `RELAY_COUNT=1`, without backups, the cut one recovers in 20 s.

**Fix.** A client's subscriptions share a [recovery budget](../../recovery-budget.md), in Go and JavaScript.

**Cost.** While that is empty, a relay that answers pings and sends nothing else is left later.

**Test.** `TestWatchlistRecoversFromACut` in internal/stream/subscribercore, and `limits/watchlist-stays-congested` in test/reproductions.
