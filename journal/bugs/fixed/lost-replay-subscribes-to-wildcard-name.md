# A gateway that loses its replay store reports its wildcard as a closed stream

Status: fixed

**Found by** the tester of [the report of stale listings](wildcard-misses-stream-in-partition.md), on real processes.

**Symptom.** A gateway with `--subscribe 's/*'` lost its JetStream store within 10 minutes of a ledger outage. It fetched all messages again, but also published `unknown stream: … no open stream "s/*"`.

**Cause.** The replay index has an entry for the name of each event, and a listing's error has the wildcard's name. The rewind gave that name a cursor, so the watchlist subscribed to it as a stream.
That took an outage of the issuers before, and now any outage of the ledger.

**Fix.** The rewind skips wildcards, also in existing index files. It has no cost.

**Tests.** `TestLostErrorEventGivesItsWildcardNoCursor` in internal/daemon/gateway, and `gateway/lost-replay-subscribes-to-wildcard-name` in test/reproductions.
