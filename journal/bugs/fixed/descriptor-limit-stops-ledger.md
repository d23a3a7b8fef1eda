# Idle anonymous connections stop a ledger node that has 1,024 descriptors

Status: fixed

**Found by.** An independent test on real processes, which followed failure reports of similar systems.

**Symptom.** With a hard limit of 1,024 open files and about 990 idle connections, the node exited at the archive's next
flush.

**Cause.** It allowed 16,384 connections whatever the limit, and Pebble up to 1,000 open files.

**Fix.** The archive keeps at most 256 files open. The connection limit is lowered to the limit of open files minus 512,
and a node with no more than 512 refuses to start.

**Cost.** An archive of more than about 250 tables reopens files for queries.

**Test.** `TestAnonymousConnectionsStayWithinTheLimitAndExcludeNoFundedCaller` in internal/ledger/node.
