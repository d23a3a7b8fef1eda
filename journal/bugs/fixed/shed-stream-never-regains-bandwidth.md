# A stream that was shed once cannot regain its bandwidth from another stream

Status: fixed

**Found by** an independent test of delivery, on real processes, in one run of three.

**Promise.** Past `bandwidth_mbit` a relay closes redundant connections first and primaries last, on the stream that uses the most for its pay.

**Symptom.** A burst of one stream exceeds the relays' `bandwidth_mbit`. Two minutes later one of its subscribers still receives nothing, while those of another stream keep their live backups.

**Cause.** `ShedTraffic` (internal/relay/admission) raised the stream's `minPriority`, which nothing lowered. Below it, `ReserveBandwidth` admitted a subscription only into free bandwidth,
or in place of a redundant one of the same stream. Other streams took each freed part first.

**Fix.** `minPriority` is gone. `ReserveBandwidth` refuses exactly the subscriptions that `ShedTraffic` would remove.

**Left as it is** (read). A subscriber's poll of a backup is not marked redundant, so at a full relay it can close another's live backup. Only the poll can reveal a hidden run.

**Cost.** At a relay without free bandwidth, each subscription takes one pass over the streams. One that would have been closed at the next measurement is refused at once.

**Tests.** `TestShedStreamRegainsItsBandwidthFromAnotherStream` and `TestBandwidthIsRefusedExactlyToASubscriptionThatWouldBeShed` in internal/relay/admission.
