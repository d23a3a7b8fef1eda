# POSTs to a stream whose relays were down blocked the whole HTTP API

Status: fixed

Found by a tester of the gateway. After 17 s, POSTs to a healthy stream waited up to 26 s.

**Cause.** Each POST held one of 1,024 connections until its timeout.

**Fix.** One stream takes at most three quarters of the requests that the others leave, and stalled streams get none of the second half. A further
POST gets 503 before it is published, and its connection is closed.

**Cost.** Over 768 simultaneous POSTs to one healthy stream get 503, where they used to wait.

**Wrong guesses.** A fixed share for each stream fails with a few dead streams, and one dead relay has many.

**Test.** `TestInputWithoutMajority`, `TestStalledStreamsLeaveSlotsForOthers`.
