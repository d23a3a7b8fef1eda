# Relays that return from maintenance put back replaced last values

Status: fixed

**Found by** a tester of the clients, on real processes.

**Symptom.** The five relays of 200 streams entered maintenance one by one. New values were confirmed at the substitutes, and the publisher stopped. After the five had returned, `--latest` had the replaced value of 189 streams, without a gap.

**Cause.** A relay kept its log of a stream that it had left, and refilled only an empty one. It asked no peer until a subscriber came, and a successor took it for a witness.

**Fix.** A return starts [the refill](partitioned-refill-restores-replaced-value.md) again, and discards what the ledger had said about the stream's runs.

**Not chosen.** A successor could distrust witnesses below the recorded end. That end can name an unconfirmed message, which no relay has, so every value would then be dropped.

**Tests.** `TestRelayThatReturnsToAStreamRefills` in internal/stream/relay, and the script of this name in test/reproductions/clients.
