# `sponsor statement --stream` loses a past period once the name is reused

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** After `quotes` was closed and created again, its statement for epochs 1 and 2 was empty.

**Cause.** The name was resolved to the newest stream only.

**Fix.** The statement covers every stream of the sponsor that has had the name, oldest first.

**Cost.** The command lists the sponsor's streams first.

**Test.** [`TestSponsorStatementCoversItsPeriod`](../../../internal/cli/statement_test.go).
