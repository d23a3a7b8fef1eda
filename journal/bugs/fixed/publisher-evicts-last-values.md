# A running publisher cannot resend last values beyond 64 MiB in all

Status: fixed

**Found by.** A tester of the limits, with real processes.

**Effect.** After all relays had restarted, 6,617 of 8,000 values returned.

**Cause.** The publisher resent only batches, and evicted those for its memory reserve.

**Fix.** It repeats its values when a majority of the relays lacks one that is not in its history. That also covers inherited values.

**Cost.** A quiet stream can have batches without a new message. A last message that is not retained, and is over an hour old, leaves the suffix then.

**Test.** `TestPublisherRepeatsValuesThatRelaysAndItsHistoryHaveLost` in internal/stream/publishercore and `TestRepeatsWithoutAMessageKeepTheLastOneInTheSuffix`.
