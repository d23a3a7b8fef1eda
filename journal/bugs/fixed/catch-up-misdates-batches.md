# After a long ledger outage, a publisher encrypts confirmed messages for past hours

Status: fixed

**Found by** a tester of the ledger, on real processes.

**Symptom.** A network was down for 12 hours, and its ledger started last. Of 1,400 confirmed messages, 11 to 18 were lost with "cannot decrypt", and 36 to 78 others had a `published_at` 12 hours early.
The subscriber stalled for about 100 s. A publisher that ran through an outage of 8 hours lost 3 of 480. The fourth release has the bug too.

**Cause.** A seal advances the ledger by at most eight epochs, and two clocks took such a seal, or the last one before the outage, for the present.
The view set its clock back by hours, because a round that is sealed after a query seemed to prove a lead. And while the view was not synchronized, the publisher limited the relays' time to the ledger's plus 30 s.

**Fix.** A status at an epoch's end inside a listed outage is no reading of the clock. The publisher's limit applies only to a host's clock that no relay confirms, and not during a catch-up. No rule changes.

**Cost.** A publisher whose own clock is ahead follows a wrong majority of its relays for the few rounds until its view is synchronized, as it does without the ledger.

**Tests.** `TestSealsThatCatchUpMoveNoClock` in internal/ledger/view, and `TestOldLedgerTimeDoesNotLimitTheRelaysTime` in publisher.
