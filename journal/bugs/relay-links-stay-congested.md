# One burst of 4 s congests all relays of a stream for good

Status: open

Known issue (Congestion): A burst of 4 s on relays' links that are 64% used congests a stream for good.

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../testing/README.md).

- **Severity:** high: deliveries fall by a third and never recover.
- **Promise:** D2, D33, D37, B21.
- **Trigger:** 5 relays each use 64% of an uplink of 5 Mbit/s, which is their `bandwidth_mbit`, for 6 watchlists of 250 streams. The feed triples for 4 s.
- **Expected:** the backlog drains in about 15 s.
- **Got:** 100 to 120 s later: 11,317 of 16,800 messages, 6,112 dials (60 before), and a backlog of 38,337 that grows. An honest relay is in maintenance.
- **Cause:** every delayed subscription dials backups that replay its backlog (subscribercore/feeds.go:121, link_timers.go:49), at relays that are as full. `bandwidth_mbit` does not meter backlogs, whose limit is 32 MiB/s on any link (relay/config.go:85).
- **Runs:** 3 of 3. One ran for 440 s: the backlog reached 142,121, and delays 296 s.
- **Control:** no burst. With `RELAY_COUNT=1`, the same load and burst without backups, it recovers in 20 s.
- **Proposed, untested:** count backlogs against `bandwidth_mbit`, and back off from backups that are no faster.

**Tried.** Nothing yet.

**Test.** `limits/relay-links-stay-congested` in test/reproductions, an expected failure.
