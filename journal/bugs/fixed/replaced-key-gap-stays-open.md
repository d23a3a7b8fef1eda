# A relay never fills a gap with batches of the replaced publisher key

Status: fixed

**Found by** a review of the rules for replaced keys.

**Symptom.** A relay that missed the last batches before a replacement of the publisher key declared a gap, although its peers had them. A
subscriber that could reach no other relay lost them.

**Cause.** A relay cannot always tell whether an earlier run of the new key revokes a peer's batch, so it refused all of the old key.

**Fix.** It takes those of the run that it followed at the replacement, and of earlier runs. Whatever revokes one of them revokes that run too,
and the relay then discards its log, as before.

**Limit.** A run that the relay never followed may be a thief's, and subscribers would blame the relay for it. They repair such a range from
another relay themselves.

**Test.** `TestRelayFillsAGapWithTheReplacedKeyOnlyUpToTheRunThatItFollowed` in internal/relay.

**Independent check of the changed test.** Its last subscription is now repeated while the relay acknowledges a start below the gap. That is looser in one
respect: such a start is accepted until the test's timeout. The expected frames are unchanged, and it still fails without `MayFillWithReplacedKey`, without the
filler's update of `keyStart`, and without the eviction at the second replacement.
