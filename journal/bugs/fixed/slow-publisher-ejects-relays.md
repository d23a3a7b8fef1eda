# A publisher's slow uplink gets honest relays ejected

Status: fixed

Found by an independent test of verdicts.

**How it showed.** The publisher's uplink was 3% too slow, so batches reached all five relays 8 to 14 s late (`T` = 20 s).
All five were accused and one was ejected, while no subscriber had a gap.

**Cause.** A sample left a relay whose head was older than one silence timeout without recording that head, and accepted a
control's frame up to two timeouts old. Between the two limits the relay appeared to lack a frame that it had just shown.

**Fix.** The sample records the old head. A control's live frame counts only if it arrives within the deadline, and its
head only if that is no older than the limit for the sampled relay.

Recording the head alone is not enough. TCP shares a slow uplink unevenly, so one late relay can be several deadlines
behind another late one, and that is still the publisher's fault.

**Cost.** While every control is late too, a relay that delays batches is not accused. Its skips still count.

**Test.** `TestPublishersDelayIsNoFaultOfARelay` in internal/audit.
