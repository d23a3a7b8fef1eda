# Behind a TCP proxy, 256 anonymous watches lock relays and the admin out of the ledger

Status: fixed

**Found by** an independent test behind HAProxy.

**Cause.** A connection past the limit for one address was refused before its key was known. The fix of
[anonymous-connections-exclude-admin](anonymous-connections-exclude-admin.md) covered only the total, because the two limits were in different types.

**Fix.** One table enforces both. A further connection displaces the least recently used one of its address, and a connection in a key's reserve
does not count, so any number of relays can share a proxy or a NAT. The node logs the exceeded setting once a minute.
The PROXY protocol would give the true addresses, but needs a setting on both sides, and does nothing for a NAT.

**Test.** `TestAnonymousCallersBehindAProxyExcludeNoFundedCaller` in internal/ledger/node.
