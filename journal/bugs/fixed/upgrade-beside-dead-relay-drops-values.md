# A rolling upgrade beside a dead relay drops the last values of a crashed publisher

Status: fixed

**Found by** a tester of [the rule that ends a refill](partitioned-refill-restores-replaced-value.md), on real processes. It is a regression of that rule.

**Symptom.** A publisher had crashed, and one of five relays was dead. The other four were upgraded from 77964582 one by one, and still had the values. The successor dropped those of all five streams, with a warning. 77964582 keeps them.

**Cause.** A peer counted as a witness only if its `Close` said so, which no released relay does. The first upgraded relay therefore never completed its refill, and so was no witness for the later ones either.

**Fix.** The field, which no release has, now says the opposite: `Close.is_unproven`.

**Cost.** A released peer counts as a witness even if it has just restarted, as it does for a released publisher.

**Tests.** `TestPeersOfAnEarlierReleaseAreWitnesses` in internal/stream/relay, and the script of this name in test/reproductions/clients.
