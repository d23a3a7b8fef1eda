# A slow client clock shortens the time for which a request key prevents a second payment

Status: fixed

**Found by.** A reading of the code by an independent tester of the commands and books. The tests below reproduce it.

**Symptom.** With a clock that is 30 minutes slow, a payment under a chosen key expired after 20 minutes in place of 50, so a later retry would pay again.

**Cause.** The command dated the expiry by its own clock, and the ledger forgets a request by its time. A generated key is safe, because each retry has the same expiry.

**Fix.** With a chosen key, the expiry is also at least 50 minutes after the ledger's time.

**Cost.** One query. Before the first round after an outage the ledger's time is behind, and only the local clock counts.

**Test.** `TestSlowClientClockDoesNotShortenTheLifetimeOfARequestKey` in internal/cli.
