# A relay that lowers its capacity and restarts loses most of an epoch's pay

Status: fixed

**Found by** a tester of tickets, on real processes.

**Symptom.** A relay lowered its capacity to 4 and restarted. It refused the other holders of covered tickets, whose receipts burned about 8,250 of 10,000.

**Cause.** Issuers and the relay applied the lower capacity at the same time, but covered tickets last three epochs.

**Fix.** Under rules 5 the routes carry the former capacity for a lease and one epoch, and the relay admits that many.

**Cost.** An operator must wait until `relay show` lists no `former_capacity` before moving to a smaller host. A relay of an earlier release ignores the field.

**Wrong guess.** To give issuers the lower capacity at once. A dropper could then shed its accusers as soon as it is sampled.

**Test.** `TestRouteKeepsAFormerCapacityWhileItsTicketsLast` in internal/ledger/state, and `TestRelayAdmitsItsFormerCapacity` in internal/stream/relay.
