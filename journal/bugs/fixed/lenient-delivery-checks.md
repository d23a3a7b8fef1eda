# The history checker excused most gaps at clean restarts, and lost last lines

Status: fixed

**Found by.** A review of the checks' history.

**Symptom.** `gaps` excused a gap after `Close` if any relay of the stream had an outage of any kind in the 5 s before, or if
the route changed: 62 of 76 restarts in one run. `delivery` excused a killed publisher's line that another subscriber had received
whenever some relay was down, even one that could not have held the line.

**Fix.** `gaps` follows the publisher's guide. A pause or a partition counts only if it lasts until the next publisher starts, and
a relay that joins does not count. `delivery` records which relay delivered each line. It requires the line if a reachable relay
delivered it, or if no unreachable relay can have had it.

**Test.** Planted violations in test/robustness/history: a gap after a pause, a partition and a join, a line that an intact relay
delivered, and a line that the unreachable relay never had.

**Result.** In two runs of 4 networks, at least 87 restarts permitted no gap and had none. No line was missing.

**Two cases are now permitted.** Subscribers now report two gaps that the check did not know. One follows a resumption within
[a run without a majority](minority-standby-silent-loss.md). The other precedes an uncertain first run. The relays of an earlier
release have no record that a stream has had no publisher, so both upgrade scenarios have that gap. It is a violation elsewhere.

**Limit.** A relay that is down at the restart still excuses the gap; see [clean-restart-gap](clean-restart-gap.md).

**Independent check.** Both clauses hold. The permitted first-run gap follows from [first-run-silent-loss](first-run-silent-loss.md), but a planted
one passed for a subscriber that came long after that run began. It now needs a subscription from at most 5 s after the run's first delivery.
Two planted violations still pass. An earlier crash excuses an uncertain gap of any subscription that has had no message yet, which cannot hide
a missing line. A relay that joins at a publisher's kill counts as unreachable, and so excuses a reported loss of the lines of the last 100 ms.
