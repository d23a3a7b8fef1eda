# A slow reader discards its own backlog when its stream moves

Status: fixed

Found by an independent test of the data path.

**How it showed:** A subscriber read an 80 MB burst slowly, and its primary started maintenance. It got about 4,500 of 8,000
lines, and a gap.

**Cause:** A new route closed the link to every relay that had left, although only that relay retained the backlog.

**Fix:** Such a feed stays open while it advances the head, or until the new primary continues from there. No gap is reported
meanwhile, and its batches do not count against the new primary.

**Incomplete first fix:** It took the new primary's acknowledgement as proof that it continues from the head. A relay also
acknowledges a start before its history while it asks its peers for that range, and declares the gap only afterwards. The model
relay of the test never did that, so the test passed while the reproduction lost about 1,900 lines in five of five runs. The
first guess, a ticket that expired on the departed link, was wrong: a trace showed the subscriber closing that link at the
acknowledgement. The primary must now show a signed frame or proof at that position, in both subscribers.

**Cost:** A departed relay that is frozen delays a gap by up to 5 s.

**Tests:** `departed_primary_completes_its_backlog` and `departed_primary_outlasts_a_failed_fill` of `TestBacklogScenarios` in internal/subscribercore.

**Independent check of the changed vector:** `replaced_primary` is as strict as before. One close moves from the acknowledgement to the next frame, at the same
time, and the scenario's assertions are unchanged. It fails if the link closes at the acknowledgement, or only at the timeout.
