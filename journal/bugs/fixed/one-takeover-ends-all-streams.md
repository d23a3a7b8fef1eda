# A correction on one stream ends the publisher of all streams

Status: fixed

**Found by.** A tester of the manual, with real processes.

**Effect.** A second `publish` of one stream made the wildcard's publisher exit.

**Cause.** `ErrSuperseded` of one stream counted as the whole command's. One stream's unconfirmed message also failed `/readyz` for good.

**Fix.** The command exits, or stays unready, only when no stream is left.

**Cost.** None.

**Test.** `TestErrorOfOneStreamEndsNoOther` in internal/cli, and `TestPublisherIsReadyWhileAnyStreamConfirms`.
