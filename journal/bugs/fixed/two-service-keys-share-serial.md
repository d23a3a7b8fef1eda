# Two service keys that are registered in one round share a serial

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Promise.** A URL's serial refuses earlier service keys (docs/subscriber.md).

**Symptom.** After two runs of `sponsor register` with different keys within one round, 2 s by default, `stream url` prints the same serial for both. `Trust`
(internal/issuerclient/trust.go) accepts an equal serial, so that URL still trusts the replaced key (read). The second release takes the serial from the same clock (read).

**Cause.** `describeServices` (internal/cli/sponsor.go) uses the ledger's time, which advances only with a seal. It does not compare it with the serial of the registered key.

**Fix.** The new serial is at least one above the registered key's.

**Cost.** None.

**Test.** `TestNewServiceKeyExceedsASerialThatTheLedgerTimeHasNotPassed` in internal/cli.
