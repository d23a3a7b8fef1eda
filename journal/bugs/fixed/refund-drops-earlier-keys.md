# A closed stream's last route loses its earlier publisher keys at the refund

Status: fixed

**Found by** reading, and shown in a test of the state machine, not on real processes.

**Symptom.** After two changes of the publisher key and a closure, `last_route` had no `earlier_publisher_keys` from the next settlement on. By reading, a relay that
restarts then cannot verify its own stored proof of such a key, and so shows that run to no peer (`runStoredExchange`).

**Cause.** `refundDeposit` (internal/ledger/state/streams.go) cleared the former keys, which the route lists.

**Fix.** It keeps those that a route can list. Only rules 3 have any.

**Cost.** Up to five keys in the state of a closed stream.

**Test.** `TestLastRouteKeepsItsEarlierPublisherKeysAfterTheRefund` in internal/ledger/state.
