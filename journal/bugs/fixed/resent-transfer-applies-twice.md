# One request ID moved money twice

Status: fixed

Found by reading the fee rules, and reproduced by an independent history checker.

**How it showed.** A transfer emptied its account. A copy with a later expiry was acknowledged. The account was funded, the first
expiry passed, and the same copy, sent again, was applied as a new transfer.

**Cause.** Remembering a later expiry is a write, and costs a fee. A copy that could not pay got the first result all the same, and
the ledger forgot the request while that copy was valid.

**Fix.** A copy gets the first result only if the ledger remembers the request for the copy's whole lifetime.
- Rules 3 allow one unpaid extension after each paid copy of the same action. It lasts an hour beyond the copy's expiry, so it also
  covers every retry of the next hour.
- Otherwise, and under rules 1 and 2, the answer is `fee_unpaid`, with a reason that says that the request has a result.
  `Client.Submit` then reads that result with a copy that has already expired, which needs no fee and can never be applied.

**Rejected.** Extending every unpaid copy would let an empty account write history without limit. `fee_unpaid` alone invites the
user to fund the account and send the copy again, which applies it twice once the first has expired.

**Cost.** One fee can buy two records, and a request can stay in memory for two hours. One field in snapshots of rules 3.

**Tests.** `TestAcknowledgedCopyIsNeverAppliedAgain`, `TestOneFeeBuysAtMostOneUnpaidRecord`,
`TestRepeatFromAnEmptiedAccountReturnsTheFirstResult`.
