# A relay's history grows with its streams, beyond `history_mib`

Status: fixed

**Found by.** A tester of the limits, at 77964582. The IDs are those of the [lists for testers](../../testing/README.md).

- **Severity:** low: a container that is sized by the setting would be killed. No memory limit was applied.
- **Promise:** D42; configuration.md: the batches "of all streams" take "up to 1.5 times as much memory".
- **Trigger:** 3,000 streams on one relay get 16 messages of 16 KB each, with the default of 256 MiB.
- **Expected:** at most 384 MiB.
- **Got:** it retains 744 MiB, and its memory rises from 66 to 827 MiB.
- **Cause:** each stream keeps 256 KiB however much is used (internal/stream/relay/retention.go:40). The sponsor and the ledger, not the operator, choose how many streams a relay has.
- **Runs:** 2 of 2.
- **Control:** the same messages on 30 streams: 247 MiB retained, 345 MiB in all.

**Fix.** That minimum is at most the stream's equal share of `history_mib`, which applies from 1,025 streams by default. The segment of the last batch always stays, because a share can be smaller
than one batch. A warning was rejected, since the operator does not choose the number of streams.

**Cost.** A full relay with more streams retains less of each, last values included. Streams that took free memory return it within 4 s, and until then the total can exceed the setting.
Over 4,096 streams whose last segments have 64 KiB still exceed the default.

**Tests.** `TestManyStreamsShareTheHistoryAndKeepTheirLastBatches` in internal/stream/relay, and `limits/many-streams-exceed-history-mib` in test/reproductions. The set-up of
`TestSlowReaderLosesNothingWhileOtherStreamsFillTheHistory` required the excess, and now requires under 1 MiB of free history.
