# A subscribing gateway that reached no relay stayed ready

Status: fixed

Found by a tester of the gateway's fixes. With all relays stopped, or behind a firewall, `/readyz` was 200 and no alert fired.

**Cause.** Readiness followed the watchlist's events, and a subscription without a relay waits without one.

**Fix.** Once a second the output asks `Watchlist.GetStatus`. It is not ready once every open subscription has had no relay that answers, or no payload key,
for 10 s. A stream without a publisher is no failure.

**Cost.** Normally one call a second, because the search ends at the first subscription that is not stalled. One stalled stream among others therefore shows only in the log.

**Test.** `TestReadinessWithoutRelays`.
