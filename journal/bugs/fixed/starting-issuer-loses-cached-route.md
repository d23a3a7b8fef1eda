# A starting issuer can miss the cached route of a stream that closed while it was down

Status: fixed

**Found by** an intermittent failure of `TestBrowserFollowsTheLastGrantToTheRemainingMessages`.

**Symptom.** A subscriber that had missed a move got a gap in place of the last messages, although an issuer's cache had the last route.

**Cause.** The issuer's first route table was empty. If the view's first update came before the issuer had read the cached snapshot, it never saw the stream leave.

**Fix.** `New` reads the snapshot, before the view runs.

**Cost.** None.

**Test.** `TestIssuerKeepsTheRouteOfAStreamThatLeavesItsViewBeforeItRuns` in internal/issuer.
