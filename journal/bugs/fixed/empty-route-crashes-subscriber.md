# A batch during an empty route crashes the subscriber

Status: fixed

**Found by** an independent test on real processes: 41 of 48 subscribers died.

**Symptom.** All relays of a stream enter maintenance, so its route is empty. A subscriber that was behind then gets a batch from one of them, and panics with an index out of range.

**Cause.** The loss record read the primary before it saw that the batch came from a departed relay. The browser's core checked first. No randomized test drew an empty route.

**Fix.** A departed relay's batch does not reach the loss record. The new randomized test also found that a relay which returned to the route could leave the wake time in the past, so a route now ticks the links.

**Test.** `TestEveryLossIsReportedAcrossEmptyRoutes`, and the vector `departed_primary_completes_its_backlog_in_an_empty_route`.
