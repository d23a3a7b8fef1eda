# Tickets outlive a replaced token secret

Status: open

**Found by** a review of the design.

**Symptom.** After `token_secret` is replaced, a subscriber that a forged token admitted is refused each renewal, but reads on until its reserve
ticket expires: with that token, at most after `ticket_lifetime`.

**Cause.** A relay checks only the service key's signature. It cannot tell a subscriber that the issuer has refused from one that cannot
reach it, whose stream must keep flowing. The grant also holds the payload keys of that time.

**No fix was tried.** Revoking needs a value on the ledger that changes both the ticket's signer and the payload keys, and that value is the
service key. An issuer cannot replace it, because that takes the sponsor key. docs/sponsor.md therefore says to replace both.

**Test.** `TestTicketEndsWithItsTokenSecret` in test/datapath is an expected failure.
