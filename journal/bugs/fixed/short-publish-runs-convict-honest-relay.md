# Short `publish` commands get a relay ejected that loses under 1%

Status: fixed

**Found by.** An independent test of the core's promises.

**Promise.** A relay that delivers at least 99% in every window of one epoch suffers no consequence, even if its loss is a whole quiet stream.

**Symptom.** A firewall cut a relay off from its peers and from the publisher of a quiet stream. It served a busy stream in full, which
consecutive `publish` commands fed, each shorter than `T/20`. At a loss of 0.7% it was ejected within two epochs, and lost all of its pay. At 0.3% it
got six verdicts of `unpaid`. With the same lines through one command it had no case and no deduction.

**Cause.** [Such commands report no rate](short-publish-runs-report-no-rate.md), so the auditors take the quiet stream for all of the relay's deliveries.

**Fix, cost and test.** Those of [short-publish-runs-report-no-rate](short-publish-runs-report-no-rate.md).
