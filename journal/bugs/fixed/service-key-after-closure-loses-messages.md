# A service key that follows a closure withholds the stream's last keys

Status: fixed

**Found by.** An independent test of the clients.

**Promise.** A closed stream gives the remaining messages, and a subscription continues when a key is replaced (docs/subscriber.md,
What to expect).

**Symptom.** While a subscriber is paused, the publisher key is replaced, a line is confirmed, the stream closes, and the service key
is replaced. The subscriber gets a possible gap in place of that line, which all five relays retain and the issuer can decrypt. 3 of 3
runs. Without the new publisher key it gets every line, but still the gap and exit code 1. Without the new service key it gets neither
fault.

**Cause.** `issueFinalGrant` (internal/issuer/closed_stream.go) returned nothing if the relays would refuse the issuer's key. The
subscriber's own ticket still works, but it learns neither the last publisher key, nor its payload keys, nor that its route is final.

**Fix.** The issuer gives the last grant under its own key, which a page needs to authenticate it, and sets `keeps_previous_tickets`. Both
subscribers take its keys and route, and show the relays the held ticket that expires last.

**Cost.** None.

**Test.** `TestLastGrantLeadsToTheRemainingMessages` and `TestBrowserFollowsTheLastGrantToTheRemainingMessages` in test/datapath.
