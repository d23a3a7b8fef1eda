# A refusing relay keeps its streams if the lookups of its name fail for one second in five

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that loses at least 10%, by any cause, is ejected. One whose name does not resolve is suspended instead.

**Symptom.** As in [failed-lookups-shield-dropper](failed-lookups-shield-dropper.md), a relay refused every WebSocket subscriber, half of its audience. Its name
server answered NXDOMAIN for 1 s in every 5 s, instead of for a random 20% of the lookups (`T` = 20 s). In two of two runs the relay was active throughout six epochs,
with two verdicts of `unpaid`. It had kept 31% and 29% of five epochs' pay, with one case still open.

**Cause.** Not traced. Those runs had the [repeated dials](repeated-dial-hides-missing-route.md), whose three attempts all fell into one failure of the name server.
Seats then probably lack evidence, as in [frequent-failed-lookups-delay-ejection](frequent-failed-lookups-delay-ejection.md).

**Test.** test/reproductions/core/periodic-failed-lookups-shield-dropper.sh.
