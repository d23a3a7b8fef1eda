# A stream's only WebSocket relay serves nobody and is paid in full

Status: fixed

Found by an independent test of the court.

**How it showed.** All subscribers used WebSocket, and one relay had such an endpoint. It refused connections for four epochs,
and the relay stayed `unsampled` and fully paid.

**Cause.** Samples dialed their controls over WebSocket too, so no control answered. The subscribers had no backup to report to,
and the sentinel's background audits reached a relay only every few epochs.

**Fix.** A control without a WebSocket URL is dialed over TLS. The sentinel also samples all of its relays in turn, up to twice an
epoch, while its budget is nearly full.

**Cost.** The sweep spends about an eighth of the sentinel's refill, which a full budget discarded before.

**Tests.** `TestControlWithoutAWebSocketURLIsDialedOverTLS` in internal/auditnode, and `TestSentinelFindsADropperThatNobodyReports`
in internal/audit.
