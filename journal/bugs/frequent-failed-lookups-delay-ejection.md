# A refusing relay loses its pay but keeps its streams if a fifth or more of the lookups of its name fail

Status: open

**Found by.** The fixer of [failed-lookups-shield-dropper](failed-lookups-shield-dropper.md), with a stronger trigger.

**Promise.** A relay that loses at least 10%, by any cause, is ejected.

**Symptom.** That reproduction ran once with NXDOMAIN for half of the lookups (`T` = 20 s). After six epochs and two verdicts of `unpaid` the relay was active.
It had kept 2% of five epochs' pay. That run had the [repeated dials](repeated-dial-hides-missing-route.md). Without them a fifth of the lookups
suffices: the relay stayed in two of two runs, and kept 12% to 14%. The second release ejects it, but also ejects a relay for its auditors' lack of a route.

**Cause.** Not traced. The first verdict was no shared outage. Samples without a route use a seat's budget and time, and prove nothing, so seats probably
end before the others prove intermittent downtime. In the audit model, with 40% of the samples without a route, a seat used up 500 messages without that vote.

**Failed attempt.** Sampling at the budget's full rate while the proof is pending helped in the model and was kept, but is not enough.

**Test.** test/reproductions/core/frequent-failed-lookups-delay-ejection.sh.
