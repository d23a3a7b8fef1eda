# A repeated request could stop the ledger for good

Status: fixed

Found by an independent test of the money paths.

**How it showed.** A client repeated a request ID with a later expiry, as `account transfer --request-key` does. If a node's
snapshot directly followed that entry, the node exited at every later start with "this node's history differs from the
majority's". Under a load of repeats that happened to all three nodes, and `ledger salvage` failed on their intact directories.

**Cause.** The repeat burned its fee and returned without ending its outcome. The fee's movement stayed in memory, and appeared
in the next record. Snapshots left it out, so a restored node computed another record.

**Fix.**
- Rules 3 list the fee in the repeat's own record.
- Rules 2 must go on deferring it, so the snapshot's preamble now stores the deferred fees, also when there are none. A new kind
  of record would make the second release refuse the snapshot, and it would write a header field back stale.
- A rules 2 snapshot without that field is completed when it is restored. Usually the last records show that nothing was deferred.
  If they are transactions without events and one was extended, the node replays the history from the genesis, because whether
  a repeat paid a fee depends on the free units at its time.

**Wrong guess.** Always restoring the fees would have stopped another kind of ledger: one whose nodes all restarted from such a
snapshot before the next round, and then signed the history without the fees. The records after the snapshot cannot tell the two
apart, because a failed start overwrites them with the same wrong ones. Only the signature can, so the fees are dropped exactly
if those records reach a valid one.

**Cost.** One preamble field. A directory of the second release whose snapshot follows a repeat replays its history at each start,
until its next snapshot.

**Tests.** `TestRestoreAfterAnyEntryGivesTheSameRecords` restores a snapshot after every entry of random histories, under each
version of the rules. `TestSnapshotAfterARepeatContinuesTheHistory` and `TestDirectoryOfAFailedStartOpens` cover the stored files.
