# A new token secret ends subscribe with a wildcard at once

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** The issuer restarted with a new secret, and the command exited with 3, although its tickets were valid and its token was replaced 15 s later.

**Cause.** One denied listing counted as the end of the argument, for good. So did the closure of a named stream that was then open again.

**Fix.** The command exits only once nothing is subscribed and every argument has ended. An argument that works again has not ended, and a denial from which it
has resumed does not change the exit code.

**Cost.** After a revocation the command exits when its last stream is denied, and not at the first listing.

**Test.** `TestSubscribeExitsOnlyIfAnArgumentCannotStartOrAllHaveEnded` in internal/cli.
