# A secret file's byte order mark becomes part of the secret

Status: fixed

**Found by.** A tester of files as users save them.

**Symptom.** A gateway whose secret was saved with a mark answered 401 to the visible text, without a warning.

**Cause.** The reader of secrets trimmed only white space.

**Fix.** It refuses a file with a mark, by name. Dropping the mark was the alternative, but a login system that reads the same bytes keeps it, and every token would silently have become invalid.

**Cost.** A daemon whose secret has a mark no longer starts. So does one with a raw binary secret that begins like a mark, which is one in 32,000.

**Test.** `TestSecretWithAByteOrderMarkIsRefused` in internal/platform/keyfile.
