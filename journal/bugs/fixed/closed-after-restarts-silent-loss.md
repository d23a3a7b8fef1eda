# Restarted relays end a closed stream as complete

Status: fixed

Found by an independent test of the data path, and in a page by an independent test of the browser subscriber
(`silent-loss-at-close`).

**How it showed:** A subscriber was offline while 100 lines were confirmed and every relay restarted. The stream closed
later, and the subscriber ended with no line and no gap.

**Cause:** A relay that had forgotten the stream closed the feed as one that had sent everything does.

**Fix:** The rule for an end in [delivery-evidence](../../delivery-evidence.md). A relay sets `head_uncertain` when it may have
forgotten a message, and keeps a `RunEnd` on disk, so that the gap names the lost range.

**Cost:** An uncertain gap at a closure when a majority has restarted in the middle of a run, and no publisher has returned.

**Test:** `TestClosedStreamThatItsRelaysForgotEndsWithAGap` and `TestBrowserEndsAClosedStreamThatItsRelaysForgotWithAGap` in
test/datapath; `TestRestartAfterARunEndForgetsNothing` in internal/relay.
