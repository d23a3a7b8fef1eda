# Tickets outlive a replaced token secret

Status: open

**Found by** a review of the design.

**Symptom.** After `token_secret` is replaced, a subscriber that a forged token admitted is refused each renewal, but reads on until its reserve
ticket expires: with that token, at most after `ticket_lifetime`.

**Cause.** A relay checks only the service key's signature. It cannot tell a subscriber that the issuer has refused from one that cannot
reach it, whose stream must keep flowing. The grant also holds the payload keys of that time.

**Argument that no fix is possible** while a subscription survives an outage of all issuers until its token or ticket ends, and streams flow during a partition.
Two histories show it. In both, a subscriber gets a grant for the token `t` of the old secret, and the sponsor then restarts its issuers with a new secret.
Before that subscriber's next renewal, all issuers crash or are cut off from it. They may first have told the ledger, the relays and the publisher anything.

1. A forger has made `t`. Its access must end.
2. The login system has made `t` for a customer, and has since given it a valid token of the new secret. Its token and ticket have not ended, so its stream must flow.

HS256 is deterministic and the forger chooses the claims, so `t` has the same bytes in both. The operator does the same in both. The only difference is the
customer's new token, which no issuer sees. Checking it takes the new secret, with which a relay or publisher could admit anyone and burn any relay's pay.
The customer need not even hold it yet, because a client asks for a token only when it renews. So whatever ends the first subscription ends the second.

A period with `previous_token_secret` changes nothing: the customer can be cut off throughout, and the leak can be found during it.

**Options that give up that promise.**
- The issuer hides a keyed mark of the admitting secret in each slot, and publishes the mark's key on the ledger when the secret is retired. Relays then close both subscriptions.
- Relays refuse every ticket from before the replacement, or reserve tickets only. That also ends customers of the other secret, or of `token_jwks_url`.
- Waiting until the issuers have run for a renewal period delays either option. It still ends a customer that is cut off from them, which a relay cannot tell from a forger that does not ask.

Only the sponsor knows whether a leak is worth that loss. It says so by replacing the service key, which changes the tickets' signer and the payload keys. docs/sponsor.md says to replace both.

An independent check, by reading, did not uphold the argument: in the second history the issuers refuse `t`, so that token has ended, and a ticket never outlasts
its own token, whichever newer one its holder has. The first option then breaks no promise, costs no more than a new service key does, and has not been tried.

**Tests.** In test/datapath, `TestTicketEndsWithItsTokenSecret` is the first history, as an expected failure. `TestCustomerSurvivesAnIssuerOutageAfterTheTokenSecretIsReplaced` is the second.
