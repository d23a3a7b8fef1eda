# One TCP reset costs a slow reader the backlog of a relay that has left

Status: fixed

**Found by** an independent test of the delivery.

**Promise.** A relay that leaves with the only copy of a backlog "completes its feed, which is reopened after a disconnection" (docs/subscriber.md).

**Symptom.** A subscriber is behind a burst of 60 MB, and its primary starts maintenance. That connection is reset once, 30 s later, and every relay stays reachable.
The subscriber gets about 3,000 of 6,000 confirmed lines, and reports that no reachable relay retains the rest. Without the reset it gets all,
and so it does if it cannot reach the issuer. The second release loses lines too.

**Cause** (read, not traced). With the default ticket lifetime the subscriber has not heard of the move. The reset closes its only link, so `failLink` delays the
redial by 50 to 100 ms, and `handleFaultLocked` (subscriber/link.go) asks the issuer for a new grant at once. That grant arrives first and lacks the relay. `departRelay`
(internal/subscribercore/departure.go) forgets a relay that has no link, so the redial of [key-change-drops-later-run](key-change-drops-later-run.md) never applies.

**Fix.** Both subscribers dial a primary that leaves without a link, and a backup whose link failed in a backlog. They take its endpoint from the replaced grant.

**Cost.** Further dials of a primary that has stopped. They end once the new primary delivers from the head.

**Tests.** `primary_that_leaves_before_its_redial_completes_its_backlog` of `TestDepartedRelayScenarios` in internal/subscribercore, and
`TestBrowserGetsADepartedRelaysBacklogAfterAServiceKeyChange` in test/datapath.
