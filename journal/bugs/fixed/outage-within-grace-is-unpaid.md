# An outage that is shorter than the grace is often unpaid

Status: fixed

Found by an independent check of the promises.

**Promise.** A relay is absent after a grace of three keepalive intervals plus 3 s, and an outage shorter than the grace is paid.

**How it showed.** With `T` = 120 s the grace is 9 s. Each of 24 relays was paused once for 8.5 s. In two runs, 12 and 11 of them
lost 5 to 6.5 s of pay. No pause of 5 s was unpaid.

**Cause.** `markAbsentRelays` (internal/ledger/state/presence.go) measures the grace from the last recorded keepalive, which can
precede the outage by one interval. Only an outage of about the grace less one interval and one round is certain to be
paid: about 21 s by default, not 33 s. The unpaid time stays below the real downtime.

**Fix.** The sentence was wrong, and the rule is unchanged. The ledger sees silence, not outages: to pay every outage below the grace, it
would have to pay some that are two intervals longer, for service that nobody gave. docs/ledger-rules.md now says that a silence shorter than
the grace is paid, and which outage is certain to be.

**Test.** `TestOutageCostsAtMostThePayForItsDuration` and `TestSilenceWithinTheGraceIsPaidDespiteElections` cover the rule.
