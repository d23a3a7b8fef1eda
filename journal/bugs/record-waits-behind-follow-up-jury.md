# A sentinel's record of declared loss waits for a follow-up jury

Status: open

Known issue (Droppers): A sentinel's record of declared loss can wait for minutes while its case's follow-up jury votes.

**Found by** two runs at full scale, in which records waited 259 to 336 s. The guarantee "a sentinel's record never waits" then became "never waits for the budget".

**Cause.** A record that would not eject leaves a jury in the follow-up window running. If it replaced that jury, the accused could end each such jury by declaring a loss. A case has one panel at a time.

**Effect.** The record's confirmation, and its deduction, come late. No run has shown that this delays an ejection, and no flag storm causes it.

**Possible fix.** Draw the record's jury beside the running one. It was not tried: votes, deadlines and released jurors all assume that the last panel is the only live one. None of 39 misses that were traced in `full.toml` and `mixed-300` waited for this.

**Test.** `TestRecordGetsAJuryDuringAFollowUp` in internal/ledger/state, an expected failure. The simulator reports the wait as `follow_up_wait_max_s`.
