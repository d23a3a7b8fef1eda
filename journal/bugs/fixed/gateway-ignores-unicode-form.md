# The gateway did not compose stream names

Status: fixed

Found by a tester who used the product as a customer would. `publish = ["Zürich"]` in the decomposed form selected no stream.

**Cause.** Only the `publish` command resolved names.

**Fix.** `--publish`, routes and input resolve names in the same way.

**Cost.** A start with a decomposed name needs the ledger. The names of GETs and of requests for last values are still exact.

**Test.** `TestInputHistory/UnicodeForm`.
