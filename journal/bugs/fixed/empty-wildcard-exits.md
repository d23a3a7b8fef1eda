# subscribe with a wildcard that has no stream exits at an issuer outage

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** The wildcard had been listed, without a match. After an outage longer than `--timeout` the command exited with 1.

**Cause.** A wildcard counted as started only after a `subscribed` event.

**Fix.** `Watchlist.GetListingStatus` tells whether a listing has succeeded.

**Cost.** One more method.

**Wrong guesses.** A new kind of event would have been published by every gateway.

**Test.** `TestSubscribeExitsOnlyIfAnArgumentCannotStartOrAllHaveEnded` in internal/cli.
