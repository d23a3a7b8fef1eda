# A backup taken after a repeated request restored to a history that never verified

Status: fixed

Found by an independent test of the money paths.

**How it showed.** Repeat `account transfer --request-key`, run `ledger backup` before the next entry, and restore it. Every later
export failed with "outcome.events has 0 elements, recomputed 1".

**Cause.** The same as in [retry-bricks-ledger](retry-bricks-ledger.md): the backup lacked the deferred fee. Here every node
continued without it, so the ledger signed a record that no replay reproduced.

**Fix.** Backups hold the deferred fees, and those of the second release are completed from the history that they contain. For a
history that is already signed without them, `verify` and `salvage` accept a record of rules 2 that lacks its first movements, if
these are deferred fees, and `verify` names the record in a caveat. Every balance is the same either way.

**What remains.** A signed history cannot gain the movement, so that account's statements show the fee as `unexplained_amount`.

**Cost.** Under rules 2 a majority could leave a repeat's fee out of the movements, though not out of the balances, and not
without the caveat.

**Tests.** `TestHistoryThatWasSignedWithoutItsDeferredFeesOpensAndVerifies`, `TestOnlyDeferredFeesMayBeMissingFromARecord`,
`TestVersion2FixtureWithoutARepeatsFeeVerifiesWithACaveat`.
