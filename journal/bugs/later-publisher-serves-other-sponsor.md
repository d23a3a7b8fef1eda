# A publisher that starts with a forgotten key publishes to another sponsor's stream

Status: open

Known issue (Ledger and access): Another sponsor can register a publisher key that the ledger has forgotten. A publisher that then starts with that key, and without its earlier state directory, publishes to that sponsor's stream.

**Found by** a model's review of the removal of old records. [A running publisher](fixed/other-sponsor-takes-forgotten-key.md) no longer does so.

**Promise.** Only the subscribers that a sponsor admits can read its publishers' messages. The [threat model](../../docs/threat-model.md) assumes that a publisher stops when its last stream has ended.

**Cause.** The ledger forgets a key without a stream once its sponsor has released 64 later ones. A publisher is configured with a key and names, and with no sponsor, so it takes that of its first route.

**Tried.** The state directory now records the first sponsor, which covers every gateway and each restart with `--data-directory` (`TestRestartedPublisherKeepsItsSponsor` in publisher). A publisher without state has nothing to compare. The other options were reasoned:

| Option | Why not |
|---|---|
| A registration needs the key's signature | Sponsors register a vendor's public key, and released clients send no signature. |
| Keep every key, or a hash of it | The live state grows without a bound. |
| A Bloom filter of forgotten keys | One sponsor can fill it, and then blocks every new key or disables the check. |
| Ask the archive for the key's first stream | A stream's record has only its last keys. |
| A setting that names the sponsor | It protects nobody by default. |

**Test.** `TestForgottenPublisherKeyStaysWithItsSponsor` in internal/ledger/state, an expected failure. It shows the registration, not the publisher's start.
