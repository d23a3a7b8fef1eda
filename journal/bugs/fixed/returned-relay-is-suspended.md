# A verdict suspended a relay long after its return

Status: fixed

**Found by.** The history checker's `epoch_unpaid_time`, in two networks.

**Symptom.** A relay was killed, and most jurors voted that they could not reach it. It returned, and served for 7 s or 8 s of an epoch of 10 s
while the jury waited for its other seats. The verdict then suspended it, once for 10 s and once until a restore of the ledger had ended.

**Cause.** `hasJustReturned` compared the return with the time of the verdict, which can follow the votes by far more than the grace.

**Fix.** Rules 3 use the time of the 11th latest seat that voted `is_unreachable`. If the relay's last unpaid period, with the following
grace, covers that time, the verdict only takes the pay.

**Cost.** An unreachable relay that also stops its keepalives during the votes keeps its streams until the next verdict. One that was absent at the
verdict could already do so.

**Test.** `TestVotesCastDuringAnAbsenceSuspendNoReturnedRelay` and `TestVotesCastAfterAnAbsenceSuspend` in internal/ledger/state.
