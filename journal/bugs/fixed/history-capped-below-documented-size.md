# Relays retain only 8 MiB of a stream, whatever `history_mib` is

Status: fixed

Found by an independent test of the clients.

**Promise:** within two epochs and at least 5 minutes, a stream keeps "up to 8 MiB plus a sixteenth of the free history"
(docs/protocol.md, Limits), and `--after` resumes that far back. That is 23 MiB for one stream by default.

**How it showed:** 15 MB are confirmed on the only stream. A subscriber that resumes 40 s later gets 824 of 1,499 lines, and a gap. With
`history_mib = 2048` and 30 MB it gets 831 of 2,999. With 7 MB it gets all. So a subscriber of a stream of 100 kB/s cannot resume after
90 s, and no setting changes that.

**Cause:** `getHistoryLimits` (internal/relay/stream.go) takes the minimum of `StreamHistoryBytes` and a sixteenth of the free history,
not their sum. No setting reaches `StreamHistoryBytes`. Either the code or the document is wrong.

**Fix:** the limit is the documented sum, and at most an eighth of the free history (internal/relay/retention.go). Without that bound, 32
streams would take the whole default history with their 8 MiB each.

**Cost:** old batches take up to twice the memory, within `history_mib`. `TestBackupRetainsARecentBurstThatNobodyHasRequested` asserted the
old cap, and now asserts the documented one.

**Test:** `TestStreamRetainsASixteenthOfTheFreeHistoryBeyondItsOwn` in internal/relay.
