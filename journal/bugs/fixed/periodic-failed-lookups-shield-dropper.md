# A refusing relay keeps its streams if the lookups of its name fail for one second in five

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that loses at least 10%, by any cause, is ejected. One whose name does not resolve is suspended instead.

**Symptom.** As in [failed-lookups-shield-dropper](failed-lookups-shield-dropper.md), a relay refused every WebSocket subscriber, half of its audience. Its name
server answered NXDOMAIN for 1 s in every 5 s, instead of for a random 20% of the lookups (`T` = 20 s). In two of two runs the relay was active throughout six epochs,
with two verdicts of `unpaid`. It had kept 31% and 29% of five epochs' pay, with one case still open.

**Causes.** A seat of this network has under 300 messages, and failed lookups wasted them in five ways.

1. A refused sample dials twice, and lacked a route if either lookup failed.
2. A sample whose first dial had no route still asked a control and dialed again, although the seat then discarded it.
3. A handshake without a route started a survey of 60 messages, up to three times.
4. Handshakes every `T/40` took a third of the budget, although only samples showed the fault.
5. Three handshakes in a row without a route ended the seat with a ballot that cannot eject. Any rate of failures soon produces three.

**First fix.**

1. If only the confirming dial lacks a route, the sample dials again, up to four times and within the same deadline. It counts as routed only once such a dial has had
   a route and failed. Each dial is a link of its own, so unlike the [earlier attempt](repeated-dial-hides-missing-route.md) none hides a missing route.
2. While routed samples fail, one whose first dial has no route ends at once, at no cost.
3. Such a handshake starts no survey.
4. Once samples prove a fault that no routed handshake has shown, handshakes are `T/20` to `T/10` apart.
5. The accused has no route at all only if no routed sample has failed for `T/2` either.

A seat with few samples also uses [one penalty](../jury-cannot-afford-fast-stream.md). Of 50 modelled seats with 300 messages, against a fifth of failed
lookups, 4 voted to eject with changes 1 and 3, 43 with 4 and 5 too, and 50 with all. On real processes the second jury then ejected the relay. Without change 2
and the single penalty it did so in only one of two runs.

Two runs were too few to call that fixed. On a loaded machine the relay outlasted six epochs in 4 of 10 runs, and in 3 of 7 at 5d4c705.

**Remaining cause.** Jurors voted with about 60% of their budget unspent. At 160 messages/s a brief sample was estimated at 14 messages, 11 of them in flight for an assumed round trip
of 70 ms, and cost 3 to 8. A seat that follows a hint set its rate by the estimate. It also ordered tickets for the messages in flight, which the issuer prices at 12 in place of 3.
The modelled seats had a slow stream, and so showed neither.

**Second fix.** A brief fresh sample orders the smallest ticket. Once a hinted seat has seen downtime, its rate follows the measured cost, as it
[already did for skips](jurors-abstain-with-unspent-budget.md). Budgets and thresholds are unchanged, and the test allows any rate that depends only on earlier samples.

| | before | only the rate | only the ticket | both |
|---|---|---|---|---|
| Modelled seats of 250 messages on that stream that vote to eject | 29 of 50 | 69 of 100 | 52 of 100 | 96 of 100 |
| Real runs that eject the relay, at load averages of 35 to 140 | 0 of 2 | 0 of 1 | | 10 of 10, each by its first jury |

In the trials (`--divisor 10`, two runs each) no honest relay was ejected, and the same droppers were. Audit messages in the worst three epochs were 0.64% to 0.86% before, and 0.64% to 0.83% after.
In six virtual runs of `silent-droppers` they rose from 0.82% to 0.86%.

**Cost.** A relay that refuses, and then loses its name, is suspended up to `T/2` later. A brief sample ends without a result after 24 late batches, which delays the proof against a relay
that changes from refusals to lateness. [Half of the lookups](frequent-failed-lookups-delay-ejection.md) still delay the ejection.

**Tests.** `TestSmallSeatEjectsARefusingRelayOfAFastStream`, `TestFasterBriefSamplesEjectNoRelayForPermittedFaults`,
`TestFrequentFailedLookupsShieldNoRefusingRelay` and `TestSampleNeedsARouteAtItsStartAndAtOneConfirmingDial` in internal/audit.
