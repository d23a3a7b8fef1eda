# A minority run stops a later publisher that reaches every relay

Status: fixed

**Found by** a rare failure of `TestOverlappingPublishersUnderLinkFaults`, a randomized test.

**Symptom.** A publisher that started at the moment when a minority run regained some relays stopped as superseded.

**Cause.** The higher run ID wins a tie, and a minority ID begins with 32 one bits. The minority run moved to the next generation after each of
the other's three claims.

**Fix.** A minority run loses a tie with any other.

**Cost.** None.

**Test.** `TestMinorityRunLosesATieWithAPublisherThatReachesAMajority` in internal/publishercore.
