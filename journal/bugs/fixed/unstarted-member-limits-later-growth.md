# An unstarted member takes the fault tolerance that later members would add

Status: fixed

**Found by** a check of the guide's claim, during the fix of [dead-holder-delays-key-generation](dead-holder-delays-key-generation.md). Shown with the beacon's drivers in virtual time, not on real processes.

**Promise.** An added member that never starts costs no fault tolerance (docs/ledger-administrator.md).

**Symptom.** A ledger of three adds one member that never starts, or two, and then two that run. Five members alone would tolerate two crashes. These six or seven reveal no round after the second crash of a founder.
They tolerate one crash, as before the additions, and work while a majority of all listed members runs.

**Cause.** The threshold of a key is a majority of all its holders, and the holders are all the members. The old key needs 2 of 3, and the new one 4 of the 5 that run.

**Failed attempts.** A further addition left out of the new key every earlier member that held no active key yet. Both cases of the test then passed. But nothing brings such a member back: with two
members added and only then started, the key had 4 holders of 5, and two crashes stopped the beacon, which today they do not. `TestAnyScheduleEndsWithOneKeyAndAShareForEveryMember` failed too.
A threshold of half the holders, rounded up, failed `TestRetiredMajorityCannotPredictARound`, and would still need 4 of 7.

**Rejected options.** Refusing an addition while an earlier one is absent makes no state more tolerant, and refuses members that only start in another order.

**Fix.** Under rules 4 an added member is a *candidate*: it replicates the log, and belongs to no key. Once it runs, it signs a step that joins it, which starts the session with it.
That is the way back which the first attempt lacked, and it needs no agreement on who is absent. A verifier traces keys as before.

**What remains.** A change that removes a member makes every member a holder, as before, because the joined ones alone might be fewer than the approvers meant. So a *replacement* that never starts
still counts toward the threshold of a later, larger key. Undo it before adding another member.

**Test.** `TestMemberThatNeverStartsCostsNoFaultToleranceAfterLaterAdditions` in internal/ledger/machine.
