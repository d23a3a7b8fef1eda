# Lease renewals of many streams fill the publisher's link and never complete

Status: fixed

**Found by.** A tester of the limits, with real processes.

**Symptom.** A running publisher of 5,000 streams got a downlink of 5 Mbit/s, of which renewals need 1.4. The ledger then sent 5.0 Mbit/s without a pause, and after `max_offline` none of 20 messages was confirmed.

**Cause.** Four reads of 1,000 run logs, each from two members, shared the link and a fixed timeout of 5 s. The first timeout cancelled all, and they were repeated at the same size.

**Fix.** [Requests are sized by the measured rate](../../publisher-progress.md), and time out only when none has been answered for 5 s.

**Cost.** A renewal of thousands of streams takes about five more round trips.

**Test.** `TestExchangesFitTheRateAndTimeOutOnlyInSilence` in publisher, and `limits/lease-renewal-never-completes` in test/reproductions.
