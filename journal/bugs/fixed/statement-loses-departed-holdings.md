# A past account statement lost its stake, pay and deposits

Status: fixed

Found by a tester of the settlement, on real processes.

**Symptom.** Two epochs after an owner's only relay had withdrawn, its statement of a past period had 5 lines in place of 14. A sponsor's lost
every charge 30 minutes after its last stream had closed.

**Cause.** The statement listed the kinds of holding for which the live state had a record.

**Fix.** Under rules 5 it lists the balance, each kind that the key [has had](activation-changes-past-answers.md) by the period's end, and each that the movements do not explain.

**Wrong guess.** Adding the book's kinds to the present ones. A past statement would still gain lines when the key later bonds its first relay.

**Cost.** Under earlier rules a node answers as before, because a client needs equal
answers from two nodes, which may be of different releases.

**Test.** `TestAnswersAboutClosedPeriodsOutlastRemovals` in internal/cli reads every statement, list and page of a closed period again after removals and a later join.
