# A relay behind a load balancer that checks /readyz never returns from a restart

Status: fixed

**Found by** an independent test behind HAProxy.

**Cause.** Readiness needed a connection through the public address, and the load balancer forwarded that address only to a ready relay.

**Fix.** Readiness ignores the address. The log, `streamjury_relay_address_confirmed` and the alert `RelayAddressWrong` report it, and the relay is
still unpaid until it is confirmed. Storing the confirmed address would have left the first start and a new disk blocked.

**Test.** `TestRelayBehindALoadBalancerThatChecksReadinessConfirmsItsAddress` in internal/daemon/relaynode.
