# With a retention the dashboard refused settlements, relays and streams

Status: fixed

**Found by** a tester of the operator's tools, on real processes.

**Symptom.** The page of a settlement beyond the retention was "Invalid request", although settlements stay available. So was each page of a relay's or stream's epochs
that crossed the boundary, and with a retention under 144 epochs the page of every relay and stream.

**Cause.** Those pages also ask for charges or earnings, and failed if a node refused any of the epochs.

**Fix.** A page shows the retained part, and says what it omits. It finds the first retained epoch by a binary search, on the new `client.ErrOutOfRange`.

**Other option.** A field with that epoch saves the search, but nodes differ in it, so two of them might not agree, and older nodes lack it.

**Cost.** Up to nine more rounds of queries, only for a page that crosses the boundary.

**Test.** `TestPagesOmitOnlyWhatTheRetentionHasPassed` in internal/cli/dashboard, and `tools/retention-fails-dashboard-pages` in test/reproductions.
