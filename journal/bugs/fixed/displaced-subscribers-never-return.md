# Subscribers that a vacancy has moved to full relays never return, and burn their pay in every later epoch

Status: fixed

**Found by** an independent test of the fix of [full-relays-overfill-small-relay](full-relays-overfill-small-relay.md), on real processes.

**Promise.** An issuer fills at most its share of 75% of a relay's capacity, and a relay that serves up to its capacity keeps its pay.

**Symptom.** Four relays have a capacity of 20 and one of 200, with 15, 15, 15, 15 and 100 billed subscribers (`T` = 20 s). The large one is in maintenance for 5 s. Four epochs later
the small ones still have 20 to 29 subscribers each, and receipts withhold up to 56% of their pay in that epoch. Before that fix the audiences returned, and nothing was withheld then.

**Cause.** A displaced subscriber now draws a new slot on a full relay. `moveTicketLocked` (internal/issuer/audience_table.go) keeps a slot while its primary is unchanged, so no renewal
moves it back when the vacancy ends.

**Fix.** Any renewal draws another slot if its relay has its share without that lease, and another relay has capacity (`canRelieveLocked`). That needs no record of the displacement, so it
outlasts an issuer's restart. The audiences returned to 15, 15, 15, 15 and 100, and nothing was withheld in that epoch.

**Cost.** A lower capacity or an added issuer now moves subscribers too, at their renewals.

**Test.** `TestDisplacedSubscribersLeaveOverfullRelaysAfterTheVacancy` in internal/issuer.
