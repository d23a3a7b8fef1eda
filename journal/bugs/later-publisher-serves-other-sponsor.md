# A publisher that starts with a forgotten key publishes to another sponsor's stream

Status: open

Known issue (Ledger and access): Another sponsor can register a publisher key that the ledger has forgotten. A publisher that then starts with that key publishes to that sponsor's stream.

**Found by** a model's review of the removal of old records. [A running publisher](fixed/other-sponsor-takes-forgotten-key.md) no longer does so.

**Promise.** Only the subscribers that a sponsor admits can read its publishers' messages. The [threat model](../../docs/threat-model.md) assumes that a publisher stops when its last stream has ended.

**Cause.** The ledger forgets a key without a stream once its sponsor has released 64 later ones. A publisher is configured with a key and names, and with no sponsor, so it takes that of its first route.

**Tried.** Nothing yet. A new setting could name the sponsor, or a registration could need the key's signature. Keeping every key would let the live state grow without a bound.

**Test.** `TestForgottenPublisherKeyStaysWithItsSponsor` in internal/ledger/state, an expected failure. It shows the registration, not the publisher's start.
