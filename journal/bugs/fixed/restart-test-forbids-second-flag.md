# The test of jurors' restarts forbade an honest second flag

Status: fixed

**Found by** one run of the tests on a loaded machine.

**Symptom.** `TestJurorsResumeAfterARestartInEachPhaseAndVoteOnce` found two flags in the case, and expected one.

**Cause.** The test restarts every relay with its auditor. Another peer missed batches in three of three samples of the 70% dropper, and flagged it while the case was open.

**Fix.** The test requires that no relay has two flags, and that each further flag has samples.

**Independent check.** Of four planted flags it caught a repeat that the court recorded, and one without samples. It passed a flag whose samples had all succeeded, and one with two failures.
Each further flag now needs the three failed samples of a peer's policy, and all four are caught.

**Cost.** None in the product.
