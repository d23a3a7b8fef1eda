# After a repeated registration, a new URL refuses an issuer with the current key

Status: fixed

**Found by** an independent test of the clients.

**Promise.** A URL's serial refuses earlier service keys (docs/subscriber.md). An issuer serves without the ledger, and the command is safe to repeat.

**Symptom.** A sponsor that once replaced its service key repeats `sponsor register` with the same key, as it does to change an address, while its
issuer is cut off from the ledger. With a URL that is printed then, `subscribe` exits at once with "untrusted issuer". An earlier URL works, and so
does the second release.

**Cause.** `describeServices` (internal/cli/sponsor.go) gives an unchanged key a new serial, which the URL requires.

**Fix.** The command keeps the endorsement that the ledger has for the same key.

**Cost.** One query. After a restore to before a replacement, subscribers that saw the lost key refuse the restored one, and repeating the command no
longer changes that. Registering the lost key, or a new one, does.

**Test.** `TestOnlyANewServiceKeyRaisesTheSerial` in internal/cli.
