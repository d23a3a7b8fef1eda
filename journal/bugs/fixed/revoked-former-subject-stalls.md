# Revoking a customer's former sub stalls its subscription

Status: fixed

**Found by.** A tester of tickets and revocation.

**Symptom.** The token of `alice` was replaced by one of `alice-2`, and `alice` was revoked. The subscription got nothing for up to 22 minutes, and discarded
each new ticket.

**Cause.** An early grant keeps the previous ticket, so that a relay cannot tell a subscriber from an auditor. It did so for another account too.

**Fix.** A ticket is kept only if the new one has the same revocation tag.

**Cost.** The tag also changes at midnight UTC, so the first early grant after that shows its relay a new ticket.

**Test.** `TestEarlyGrantOfAnotherAccountReplacesTheTicket` in subscriber, and its twin in web/subscriber/test/issuer.test.ts.
