# A long stream name widens the dashboard's table of earnings

Status: fixed

**Found by.** `TestPagesInBrowser`, in 3 of 31 runs; a tester of the dashboard traced it.

**Symptom.** "Why it paid less" quoted a name of 104 characters without a space, and the table overflowed its box at 1,360 px.

**Cause.** Cells with sentences could not break within a word. The test saw that only when the random assignment gave relay 2 that stream.

**Fix.** Those cells break anywhere, like the cells of names. The test now finds a holder of that stream, and waits until its page gives the reason.

**Wrong guess.** Its first version polled those pages every few milliseconds, and the browser then got 429 from the dashboard's rate limit. It now polls once an epoch.

**Test.** `TestPagesInBrowser` in internal/cli/dashboard.
