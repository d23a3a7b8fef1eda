# A subscriber that is stopped until its ticket expires loses its backlog

Status: fixed

Found by an independent test of the clients, with a subscriber that was stopped for 100 s.

**Cause:** only an open feed's cursor kept a backlog. When the ticket expired, or the connection failed, the relay cut the history down to the
size for repairs within 250 ms. It also kept nothing below the cursor of a feed that was far behind, although megabytes of that are still in
socket buffers, and are lost with the connection.

**Fix:** a closed feed's cursor stays until its key has a live feed again: for the time of a reconnection, or for the retention time if its
ticket expired. The size for repairs now counts only the batches below the oldest cursor (internal/relay/retention.go).

**Cost:** a subscriber that leaves without a word holds its stream's history, within the limit for unread batches, until that time has
passed. A stream keeps at most 256 such cursors.

**Tests:** `TestBacklogOutlastsItsReadersConnection` and `TestBacklogOfADepartedReaderIsEvicted` in internal/relay.
