# A slow reader discards its own backlog when its stream moves

Status: fixed

Found by an independent test of the data path.

**How it showed:** A subscriber read an 80 MB burst slowly, and its primary started maintenance. It got about 4,500 of 8,000
lines, and a gap.

**Cause:** A new route closed the link to every relay that had left, although only that relay retained the backlog.

**Fix:** Such a feed stays open while it advances the head, or until the new primary continues from there. No gap is reported
meanwhile, and its batches do not count against the new primary.

**Cost:** A departed relay that is frozen delays a gap by up to 5 s.

**Test:** `departed_primary_completes_its_backlog` of `TestBacklogScenarios` in internal/subscribercore.
