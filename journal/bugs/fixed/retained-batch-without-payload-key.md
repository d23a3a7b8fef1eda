# `--after` on a quiet stream stalls, and reports messages that it cannot decrypt

Status: fixed

Found by an independent test of the clients, once, ten minutes after the start of an hour.

**How it showed:** `subscribe --after` waited 15 s, and then printed 14 "cannot decrypt" gaps.

**Cause:** a grant has the payload keys of the hours within the retention time. A relay evicted a segment by the arrival of its last batch,
and a quiet stream's segment spans any length of time. A publisher's replay to a restarted relay also renewed the arrival times.

**Fix:** a segment holds batches of one hour, and is evicted when that hour leaves the retention time (internal/relay/streamlog/history.go).
Recent and unread batches are exempt, so that a publisher's wrong clock cannot make a relay drop live messages.

**Cost:** at most one more segment an hour.

**Test:** `TestBatchIsEvictedWhenItsHourLeavesTheRetentionTime` in internal/relay.
