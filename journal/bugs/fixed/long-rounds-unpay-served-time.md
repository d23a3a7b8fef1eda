# With rounds longer than the grace, a relay lost pay for time before its outage

Status: fixed

Found by an independent reading of the presence rules. It needs a `round_ms` far above the default.

**Cause.** A keepalive is dated by the last seal, which can be a round earlier. Pay for a silence ended one grace after that date at the
latest, which with such rounds could precede the keepalive itself.

**Fix.** Under rules 3 it never ends before the next keepalive is certainly missed. Nothing changes with a default round.

**Cost.** None.

**Test.** `TestLongRoundsLeaveNoServedTimeUnpaid`.
