# Tickets outlive a replaced token secret

Status: fixed

**Found by** a review of the design.

**Symptom.** After `token_secret` is replaced, a subscriber that a forged token admitted is refused each renewal, but reads on until its reserve
ticket expires: with that token, at most after `ticket_lifetime`.

**Cause.** A relay checks only the service key's signature. It cannot tell a subscriber that the issuer has refused from one that cannot
reach it, whose stream must keep flowing. The grant also holds the payload keys of that time.

**Wrong guess: that no fix is possible.** A forger and a customer that reaches no issuer hold identical tickets, so whatever ends one subscription ends the other. An independent check did not
uphold that as a conflict of promises: the issuers refuse the customer's old token too, and a ticket never outlasts its own token.

**Failed attempt.** The upper half of each slot was a keyed hash, whose key came from the secret that admitted the ticket. An issuer that started without a secret which it had used published
that key in a new transaction of rules 3, and relays closed the marked tickets. A secret that returned got a new key. On real processes, with 20 customers:

| The issuer restarts with | Today | With the attempt |
|---|---|---|
| A new secret, whose tokens the customers hold | The forger reads on | The forger stops within 6 s; all customers read on, and no pay is withheld |
| The same, while subscribers cannot reach it | All read on | The forger and all customers stop |
| A wrong secret by mistake, as one of two issuers | All read on | All read on |
| A wrong secret by mistake, as the only issuer | All read on | All customers stop |

It was undone for three reasons:
- A mistake in one setting stops every running subscription, where today it refuses only new ones. Any fix has that cost, because the issuer cannot tell the mistake from a replacement.
- (Read.) The published key shows a relay which subscriber keys are not auditors', and a subscriber keeps its key when it renews. A dropper could then fail those without a risk of being sampled.
- (Read.) The forger keeps the payload keys of its grant, so with a colluding relay it reads on, and the service key must be replaced anyway.

Ending only the reserve tickets would need no hidden mark, since auditors use none. It was not built: the first and the third reason remain, and a short ticket still lasts up to three epochs.

**Fix.** An issuer cannot replace the service key, which changes both the tickets' signer and the payload keys, because that takes the sponsor key. `sponsor replace-secrets` therefore
replaces both in one command. A new secret alone still ends no ticket, for the first reason above; `sponsor revoke` ends those of a known account.

**Tests.** In test/datapath, `TestTicketEndsWithItsTokenSecret` runs the command. `TestCustomerSurvivesAnIssuerOutageAfterTheTokenSecretIsReplaced` shows what ending the tickets with the secret alone would give up.
