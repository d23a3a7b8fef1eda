# An idle successor makes a restarted relay a witness, so the next one puts back replaced values

Status: open

Known issue (Lost messages): If a crashed publisher's last values are only on a relay that restarts and on unreachable ones, and a successor stops without a message, the next one can put back replaced values, without a gap or a warning.

**Found by** a tester of [the rule that ends a refill](fixed/partitioned-refill-restores-replaced-value.md), on real processes. 77964582 does the same.

**Promise.** After a crash, each subject has its last confirmed value or a later one, or the successor drops the values with a warning.

**Symptom.** Values were confirmed at relays 1 to 3 of five, and the publisher crashed. Relay 1 restarted while 2 and 3 were unreachable. A successor ran for 10 s without a message, and exited.
After the next one's first message, `--latest` printed the replaced value of 10 of 10 streams. Without the idle successor the values are dropped, with a warning.

**Cause.** Any publisher's frame completes a refill (`reviewRefillLocked` in internal/stream/relay), also the heartbeat of one that has not found the last values.
`unproven_run_id` names only the crashed run, and `recordAck` in internal/stream/publishercore counts a relay with the proof of any other.

**Considered.** Nothing was built.

| Option | Why not |
|---|---|
| Keep the mark until the new run's first batch | It misses a relay that is still empty when the idle successor reaches it. |
| Only a run with a batch completes a refill | After a rolling restart under an idle publisher no relay is a witness. A crash beside one dead relay then drops confirmed values, which takes fewer faults than this bug. |
| The refill continues beside an idle publisher | Probably right. A peer that hears that publisher sends no `Close`, so it needs another way to say whether it is a witness. |

**Test.** `clients/idle-successor-restores-replaced-value` in test/reproductions, an expected failure.
