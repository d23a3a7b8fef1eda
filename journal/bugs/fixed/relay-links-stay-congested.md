# One burst of 4 s congests all relays of a stream for good

Status: fixed

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../../testing/README.md).

- **Severity:** high: deliveries fall by a third and never recover.
- **Promise:** D2, D33, D37, B21.
- **Trigger:** 5 relays each use 64% of an uplink of 5 Mbit/s, which is their `bandwidth_mbit`, for 6 watchlists of 250 streams. The feed triples for 4 s.
- **Expected:** the backlog drains in about 15 s.
- **Got:** 100 to 120 s later: 11,317 of 16,800 messages, 6,112 dials (60 before), and a backlog of 38,337 that grows. An honest relay is in maintenance.
- **Runs:** 3 of 3. One ran for 440 s: the backlog reached 142,121, and delays 296 s.
- **Control:** no burst. With `RELAY_COUNT=1`, the same load and burst without backups, it recovers in 20 s.

**Cause.** The relay wrote everything at once, so the queue formed in the network. A full link drops packets, TCP backs off, subscribers take the silence for a failed relay, and their
handshakes keep the link full. The first guess, replayed backlogs, explained only 5% of the bytes.

**Fix.** Feeds wait in the relay, at a rate that it measures. [relay-output-queue](../../relay-output-queue.md) has the design, the figures and the costs.

**Tests.** `TestBacklogDrainsWithoutLossWithinTwiceTheLeastTime` in internal/stream/relaycore; `TestWaitingFeedAnswersPingWithItsCursor` and `TestUplinkIsCongestedOnlyIfEveryPathIsDelayed` in
internal/stream/relay; `limits/relay-links-stay-congested` in test/reproductions.
