# A relay whose streams are all idle stays paid while it serves nobody

Status: fixed

**Found by.** A review of the audit's coverage.

**Symptom.** A relay's streams had subscribers, and carried only heartbeats. It sent keepalives, and refused every subscription or sent no
frame. In virtual time a sentinel with a full budget did not accuse it in three epochs, in 24 of 24 runs, and jurors abstained.

**Cause.** A failed sample counts as the messages that its window holds at the reported rate, which was 0.

**Fix.** While no subscriber of a relay is due any message, auditors count the heartbeats of its running publishers as its messages, for both
loss and allowance. The same 24 runs end in an accusation within 4 minutes (`T` = 10 minutes). The usual outage and restart are excused.

Counting heartbeats on every idle stream was rejected. A relay that is within its 1% of messages could then exceed its allowance.

**Cost.** An idle relay's downtime now costs pay as a busy one's does. The fix needs a budget, which is a share of deliveries: where every
stream is idle, no sample stays under 1% of the traffic, and `status` reports too little of it. A stream without subscribers is not sampled.

**Tests.** `TestRelayOfIdleStreamsOwesItsHeartbeats` and `TestHonestRelayOfIdleStreamsIsNotEjected` in internal/audit.
