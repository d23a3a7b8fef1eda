# A relay that forwards nothing stays and is paid if its streams declare a rate

Status: fixed

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay that forwards nothing is ejected within three epochs, and does not keep its pay. A declared stall counts as downtime.

**Symptom.** A firewall cut one of eight relays off from the publishers and from its peers' feeds (`T` = 40 s). Its streams ran at
40 messages/s and declared 50. After four epochs without a frame it was active, and had kept about 90% of its pay, in four of four runs.
In the fourth epoch it was `unsampled`. Without a declared rate it was ejected after 93 s.

**Cause.** `observeControl` (internal/audit/sample_outage.go) gives a stalled relay the time that its whole backlog would take at the declared
rate, counted from the start of the sample. The backlog of a relay that has stopped grows without limit. Once that time exceeds the sample's
own timeout in `advanceState`, every sample ends without a result. That happens before the excused outage ends, unless the declared rate is
several times the real one. The relay is never required to make progress meanwhile.

**Fix.** The relay owes the batch after its latest frame as soon as that batch would be sent at the declared rate. While it keeps that
pace the sample waits twice as long and looks again. The script of the find ejected the relay after 83 s.

**Cost.** The size of that batch is unknown, so it is taken as the largest that the signed batch and sequence numbers allow, up to the
time in which a sample detects silence and dials. One batch that takes longer than that at the declared rate can count as downtime.

**Test.** `TestDeclaredRateExcusesOnlyARelayThatKeepsIt` in internal/audit, beside `TestLatenessAboveTheDeclaredRateIsNoFaultOfARelay`.
