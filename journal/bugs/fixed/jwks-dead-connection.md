# One dead HTTP/2 connection keeps an issuer on old keys for 16 minutes

Status: fixed

**Found by** an independent test that dropped the packets of one connection to nginx.

**Cause.** Go's default transport sends no HTTP/2 ping, and keeps a connection after a request's timeout.

**Fix.** The client pings after 10 s of silence and waits 5 s, as the product's other HTTP client does with longer times. A token of the new key was
then admitted after 14 s instead of 942 s. A new connection for each fetch also works, at the cost of a handshake for each unknown key ID.

**Test.** `TestKeySetClientReplacesADeadHTTP2Connection` in internal/sponsor/issuer.
