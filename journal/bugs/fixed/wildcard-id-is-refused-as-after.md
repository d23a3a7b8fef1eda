# The ID of a wildcard's event was refused as `?after=`

Status: fixed

Found by a tester of the gateway's fixes. The answer was 400, so a client without headers could not keep the time that `since` first meant.

**Cause.** Only `Last-Event-ID` took that ID.

**Fix.** An `after` with that ID counts as the header, also beside the cursors of the streams.

**Cost.** None.

**Test.** `TestOutputHistory/SinceReconnection`.
