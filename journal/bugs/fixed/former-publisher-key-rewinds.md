# Returning to an earlier publisher key gave a false rewind and duplicates

Status: fixed

Found by reading the rules for replaced keys; one attempt on real processes did not reproduce it.

**Cause.** A frame of a stream's current key revokes later runs of its previous key. After the keys A, B and A, an old frame of A
revokes B's valid run.

**Fix.** Rules 3 remember each stream's former publisher keys, and reject an update to one. Their activation adds the last replaced
key, which is the only one that rules 2 kept.

**Cost.** 32 bytes of state for each replacement, until the stream is closed.

**Test.** `TestStreamCannotReturnToAFormerPublisherKey`.
