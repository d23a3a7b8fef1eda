# Confirmed messages are unreadable when a stream closes before an issuer has its new service key

Status: fixed

**Found by** rerunning the reproduction of [hang-at-close-awaiting-key](hang-at-close-awaiting-key.md).

**Symptom.** The service key was replaced, 600 lines were confirmed, the stream closed, and the issuer restarted with the new key. Both
subscribers got gaps in place of all 600. A replaced publisher key did the same if the issuer restarted after the closure.

**Cause.** Only an issuer that had seen the last route gave a closed stream's last grant. The ledger keeps a closed stream's keys, but not its relays.

**Fix.** After a refusal without a grant, the subscriber repeats its request with the route that it holds. The issuer takes only the relays
from it, and the keys from the ledger. The route versions show whether anything but the keys has changed; if so, the grant is stale, and the
subscription ends with a possible gap after what those relays retain.

**Wrong guess.** That the route version also shows whether the service key came before the closure. A move raises it too, and relays never
learn of a later key, so the subscriber would lose a working ticket. The query of a closed stream now states its last key change.

**Cost.** A second request at such a closure, and one ledger query for each stream. A service key that no issuer ever runs with still
leaves gaps, because nobody can derive its payload keys but the publisher.

**Test.** `TestClosedStreamIsReadableWithAServiceKeyThatNoIssuerHadWhileItWasOpen`, its browser version,
`TestRestartedIssuerGrantsTheLastKeysOfAClosedStream` and `TestServiceKeyThatFollowsTheClosureLeavesASubscriptionItsTicket` in test/datapath.
