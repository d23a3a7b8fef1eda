# A gateway that delivered or confirmed nothing stayed silent and ready

Status: fixed

Found by a tester who followed the manual as a vendor. With an expired token there was no log line, and `/readyz` was 200. After a takeover of a
vendor's only stream it was 200 too, and no alert could fire.

**Cause.** Readiness was set once, and a subscription's error went only to NATS.

**Fix.** Each failed subscription is logged and counted. The gateway is not ready while every subscription fails, or every published stream has been
unconfirmed for 10 s. It exports the confirmation delay under the name that `publish` uses, so the same alert and panel apply. deploy/ has two more
alerts, a unit and a configuration.

**Cost.** A takeover shows only once the stream has input.

**Wrong guesses.** Clearing readiness for one failed stream would take all others from a load balancer.

**Test.** `TestOutputHistory/RefusedToken`, `TestInputHistory/TakeoverWithoutReplies`, `TestAlertsFireUnderPromtool`.
