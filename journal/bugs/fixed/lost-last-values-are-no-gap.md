# Last values that every relay has lost are no gap

Status: fixed

**Effect.** If all relays of a stream restart at once after its publisher has stopped, `--latest` finds no value and reports no gap, and a resumed subscription gets its gap only when the next publisher starts.

**Found by.** An independent check with real processes, as the remainder of a loss by rolling restarts, which is fixed.

**Cause.** Relays store nothing, so an empty one looks like that of a stream which never had a message. The ledger has the last run's end, but issuers watch no run log, and a grant has the last run only for a
closed stream. With the next publisher's frames a resumed subscription gets its gap. A start at the latest still takes a last message that no relay has as optional. That publisher logs a warning.

**Fix.** An empty relay shows the [end that the ledger has recorded](../../recorded-ends.md).

**Test.** `TestLastValuesThatEveryRelayHasLostAreAGap` in test/datapath, and the vectors `latest_before_the_recorded_end_is_a_gap` and `resume_before_the_recorded_end_is_a_gap`.
