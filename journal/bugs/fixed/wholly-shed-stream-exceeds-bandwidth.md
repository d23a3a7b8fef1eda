# A relay without bandwidth for one subscription of a stream serves them all

Status: fixed

**Found by** a test of whether a relay with a tiny `bandwidth_mbit` keeps its pay, on real processes.

**Promise.** A relay closes the subscriptions beyond `bandwidth_mbit`.

**Symptom.** One subscription needs 3.2 Mbit/s. A relay with a limit of 1 Mbit/s sent about 44 Mbit/s to 15 subscribers, as much as a relay with the default limit.

**Cause.** `Capacity` (internal/relay/admission) forgot a stream's rate with its last subscription. After each measurement had closed them all, it admitted them all again.

**Fix.** `Capacity` keeps the last measurement of every stream.

**Cost.** Such a relay now refuses every unlimited ticket of the stream.

**Tests.** `TestStreamWhoseSubscriptionsWereAllShedKeepsItsRate` in internal/relay/admission. `TestRateOfAStreamIsKnownBeforeItsFirstSubscriber` in internal/relay
now requires a refusal at the handshake, where it required a later close.
