# A wildcard's URL makes subscribe print no stream names

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** With the URL that `stream url 'scores/*'` prints, the lines of different streams could not be told apart.

**Cause.** The command tested the raw argument for a last `*`, which that URL encodes as `%2A`.

**Fix.** It tests the parsed names.

**Cost.** The output for such a URL gains the documented prefix.

**Test.** `TestOneProcessPublishesAndResumesManyStreams` in internal/cli.
