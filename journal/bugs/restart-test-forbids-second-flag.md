# The test of jurors' restarts forbade an honest second flag

Status: fixed

**Found by** one run of the tests on a loaded machine.

**Symptom.** `TestJurorsResumeAfterARestartInEachPhaseAndVoteOnce` found two flags in the case, and expected one.

**Cause.** The test restarts every relay with its auditor. Another peer missed batches in three of three samples of the 70% dropper, and flagged it while the case was open.

**Fix.** The test requires that no relay has two flags, and that each further flag has samples. The change has had no independent check.

**Cost.** None in the product.
