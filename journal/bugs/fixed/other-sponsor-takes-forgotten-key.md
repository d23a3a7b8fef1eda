# A running publisher publishes to another sponsor's stream of the same name

Status: fixed

**Found by.** A model's review of the removal of old records.

**Effect.** The ledger forgets old publisher keys, so another sponsor could register one, and receive what a forgotten publisher still sends.

**Cause.** The publisher took every route of its key.

**Fix.** It publishes only the streams of the first sponsor that it has seen.

**Cost.** None. A publisher that starts after the other sponsor's registration cannot tell.

**Test.** `TestStreamOfAnotherSponsorWithTheSameKeyIsNotPublished` in publisher.
