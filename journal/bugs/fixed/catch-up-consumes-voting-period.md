# The catch-up after a long ledger outage used up open cases' voting periods

Status: fixed

**Found by.** An independent test of the ledger, which saw rounds of 12 ms. A test of the state machine then showed the effect.

**Symptom.** A jury that was voting before an outage of thousands of epochs was overdue when the ledger had caught up, before any juror could vote.

**Cause.** Periods count rounds. A seal settles at most eight epochs, and only one in a large network, and the next follows at once.

**Fix.** Under rules 3 a seal that ends before its entry's time moves every deadline of a case or a notice by one round, and orders no panel.

**Cost.** Each such seal sends every open case to its watchers.

**Test.** `TestCatchUpConsumesNoVotingPeriodAndNoNotice`.
