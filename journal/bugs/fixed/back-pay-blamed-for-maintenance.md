# Earnings attributed the cost of a maintenance to back pay

Status: fixed

Found by a tester of the books, on real processes. No release has the bug.

**Symptom.** After a back pay of 4,000, an epoch with a maintenance read `12451 less ... from 1 stream, as that epoch included back pay`.

**Cause.** The sum of the unnamed streams had that cause whenever the previous epoch had any back pay.

**Fix.** It has the cause only if the epoch has no unpaid, undecided or unobserved time, and names each of its changed streams.

**Cost.** With several causes, only the previous epoch's line mentions the back pay. Dividing the sum would be an estimate.

**Test.** `TestReasonsAreThoseThatSettlementsRecord` in internal/ledger/archive.
