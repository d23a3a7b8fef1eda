# A refusing relay keeps most of its pay if a few lookups of its name fail

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that loses at least 10%, by any cause, is ejected. One whose name does not resolve is suspended instead.

**Symptom.** A relay refused every WebSocket subscriber, half of its audience. Its name server answered 20%, or 10%, of the lookups with NXDOMAIN.
For six epochs the relay stayed active, every verdict was `unpaid`, and the sentinel withheld nothing. It had kept 72% and 79% of five epochs' pay, with one case
still open. When every lookup succeeded it was ejected, and kept nothing, as it was with failed lookups in the second release.

**Cause.** One failed lookup sets `lacksRoute` for the whole seat (internal/audit/engine.go), so the ballot states a shared outage, although the refused
connections alone prove the fault. One also voids the sentinel's claims for the epoch (`recordSample` in internal/audit/sentinel.go). The suspension of
[unresolvable-websocket-url-stays-paid](unresolvable-websocket-url-stays-paid.md) needs the last handshake of most seats to fail, and most lookups succeed.

**Fix.** Claims and votes to eject use the history without the failures that lacked a route (internal/audit/missing_route.go). A juror marks its ballot only
if the other samples and handshakes prove no downtime, or if its last three handshakes lacked a route and the others do not eject. While other samples
fail too, it waits for their proof.

That alone took 86% to 88% of the relay's pay, but ejected it in neither of two runs. [The missing ejection is open](frequent-failed-lookups-delay-ejection.md).

**Failed attempt.** With three attempts at a dial without a route, the second jury ejected the relay. That was undone, because it
[burned an honest relay's pay](repeated-dial-hides-missing-route.md).

Counting such a sample as served was rejected by argument: it splits an honest relay's one outage into many, which a claim multiplies.

**The same mistake elsewhere.** One failed lookup also marked a vote that confirms a sentinel's record. It no longer does.

**Cost.** The time without a route stays paid when the other samples decide. A seat that sees both kinds of failure may vote as late as its deadline.

**Test.** internal/audit/missing_route_test.go.
`TestSentinelClaimsNoDowntimeThatIncludesAMissingRoute` required the void epoch. It now requires a claim
that is no longer than the time with a route.

**Independent check of the changed test.** The change is justified: the promise is that the time without a route costs nothing, and the void epoch went beyond it.
The test is somewhat less strict than that promise. Its claims are 161 s and 195 s, against a limit of 200 s. Five mutations ran against it and two related tests:

| Mutation | The changed test | Detected instead by |
|---|---|---|
| A claim includes the samples without a route | fails | |
| Such samples count as served, and split an outage | passes | `TestSentinelClaimsOnlyTheDowntimeOfSamplesWithARoute` |
| Such a sample alone makes a claim due | passes | `TestRelayWithoutARouteIsAccusedButNeverEjected` |
| `estimateDowntime` ignores `unknownAt` | passes | neither |
| `DeliveryLossMs` is the whole epoch | passes | neither |

`TestMissingRouteBetweenRoutedFailuresIsNotClaimed` was added for the last two.

**Later.** A sentinel's accusation dated its downtime from samples without a route, and the ledger counts an intermittent fault's excuse from that date. It now states
only the routed failures (`TestMissingRouteBackdatesNoSuspicion`). [Failures in periods](periodic-failed-lookups-shield-dropper.md) needed further fixes.
