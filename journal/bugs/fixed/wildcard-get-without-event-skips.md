# A wildcard GET that had had no event skipped messages when it reconnected

Status: fixed

Found by a tester of the gateway. A stream that was created while the client was away started at its next message.

**Cause.** Only an event's ID marks a reconnection, and an empty listing has no event.

**Fix.** A GET with a wildcard or `since` begins with the event `started`, which has the ID.

**Cost.** One more kind of event, which `EventSource` ignores.

**Wrong guesses.** A bare `id:` line suffices for a browser, but simpler clients keep an ID only with an event.

**Test.** `TestOutputHistory/EmptyWildcard`.
