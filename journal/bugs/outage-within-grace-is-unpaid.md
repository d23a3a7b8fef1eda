# An outage that is shorter than the grace is often unpaid

Status: open

Found by an independent check of the promises.

**Promise.** A relay is absent after a grace of three keepalive intervals plus 3 s, and an outage shorter than the grace is paid.

**How it showed.** With `T` = 120 s the grace is 9 s. Each of 24 relays was paused once for 8.5 s. In two runs, 12 and 11 of them
lost 5 to 6.5 s of pay. No pause of 5 s was unpaid.

**Cause.** `markAbsentRelays` (internal/ledger/state/presence.go) measures the grace from the last recorded keepalive, which can
precede the outage by one interval. Only an outage of about the grace less one interval and one round is certain to be
paid: about 21 s by default, not 33 s. The unpaid time stays below the real downtime, so correcting docs/ledger-rules.md may be enough.

**Script.** [outage-within-grace-is-unpaid.sh](../../test/reproductions/core/outage-within-grace-is-unpaid.sh)
