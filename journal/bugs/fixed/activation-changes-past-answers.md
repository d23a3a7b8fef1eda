# The activation of rules 5 changed the answers about earlier epochs

Status: fixed

Found by a tester of the books, on a network that the fourth release had run. No release has the bug.

**Symptom.** `937 less ... from stream "closing", which closed` became `937 less ... from 1 stream`. The statement of an owner whose relay had never been paid
lost its lines of held pay.

**Cause.** A node selected its method by the rules that were active at the query, not by those of the period.

**Fix.** The archive indexes the activation's epoch and time. Earlier epochs keep their inferred reasons. A statement of an earlier period lists the holdings that
the key had had by the activation, and a relay's three holdings are listed together, as under rules 4.

**Other option.** A flag in each settlement changes the history's bytes, and gives a statement no time. The index needs no rebuild, because no older release can apply that activation.

**Cost.** One lookup for each query, and one more for a statement of an earlier period. The false causes that rules 4 infer stay in their epochs.
The activation still restores the holdings that [a removal had hidden](statement-loses-departed-holdings.md).

**Test.** `TestAnswersAboutClosedPeriodsOutlastTheActivationOfRules5` in internal/cli, and `TestEachEpochIsExplainedByItsOwnRules` in internal/ledger/archive.
