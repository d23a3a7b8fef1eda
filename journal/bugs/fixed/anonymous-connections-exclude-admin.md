# Idle anonymous connections exclude funded callers from every node

Status: fixed

**Found by.** It was read from the code, and reproduced by an independent test of the ledger on real processes.

**Symptom.** Two addresses held all 512 permitted connections of each node. The admin's transfer and backup failed.

**Cause.** A connection past the limit was refused before its key was known.

**Fix.** At the limit a new connection displaces the least recently used one outside the reserves. A connection enters
its key's reserve with its first request: 4 for a funded key, 4,096 for the admin or a sponsor. The bound keeps one
funded key from holding every connection.

**Cost.** At the limit an anonymous watch can be closed, and fails over. A caller must complete its handshake and first
request before as many newer connections arrive as there are outside the reserves.

**Test.** `TestAnonymousConnectionsStayWithinTheLimitAndExcludeNoFundedCaller` in internal/ledger/node. It replaces a
test that required the refusal.
