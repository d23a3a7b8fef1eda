# A route change among full relays exceeds one relay's capacity while the others have room

Status: fixed

**Found by** a review of the fix of [route-change-overfills-small-relay](route-change-overfills-small-relay.md).

**Symptom.** Five relays, one with a capacity of 40 and four with 100, hold the 330 subscribers that an issuer admits. A position becomes vacant. The remaining four have
a capacity of 340, but some got more than their own, and would refuse subscribers whose receipts burn their pay. Only a unit test has shown it.

**Cause.** When every relay had its share of 75%, a displaced subscriber kept its slot, which spreads subscribers equally whatever the capacities.

**Fix.** It gets the relay with the lowest share of its capacity in use (`findLeastFullLocked`, internal/issuer/audience_table.go).

**Cost.** Such a move counts toward the account's limit of new subscriptions. Displaced subscribers still use the quarter that is meant for audits, and exceed the capacities if those add up to too little.

**Test.** `TestRenewalsAfterARouteChangeSpreadOverFullRelaysByCapacity` in internal/issuer.
