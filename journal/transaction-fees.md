# Transaction fees

**Problem.** Transactions were free. A key with `min_stake` could write 5,000 a second to each node, for ever, into a
history that is never pruned, and each transfer could create an account. Rejected ones were recorded too.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| A quota for each key, by balance | Bounds a rate, never a total. Moving the money to a fresh key gives a fresh quota. It would also cap a key that is willing to pay |
| A deposit for each account | Bounds the accounts but not the history: a key transfers to itself |
| A fee on everything | Node, service and publisher keys hold no money, by design. A seat earns 2 and its vote would cost 1, and a late vote earns nothing |
| A limit on rejected bytes at each node (cc3d481) | Covered only large rejections, and a restart refilled it. Removed |
| **A burned fee, with an allowance for each role** | A key without a role adds at most one record for each unit of money. Honest service pays nothing |

## Details that mattered

- **An unpaid transaction must stay out of the history**, or it is free storage again. The verifier replays only the
  history, so the ledger cannot remember it either, and `fee_unpaid` is not final. The client treats it like `expired`:
  after a resend the outcome is unknown.
- **The node's own check is not enough.** All transactions of a batch see the same balance.
  `TestHistoryHoldsOnlyWhatASignerPaidFor` sends 50 from a balance of 10: 50 were recorded before, 10 now.
- **Repeats were a second way in.** A repeat with a later expiry, a conflicting one and an expired one were all recorded.
  The first now pays; the others are not recorded. The cost: when the signer cannot pay for a later expiry, that copy
  could apply again after the first has expired and the account is funded. It is not in the history, so only its sender
  and the ledger nodes have it.
- **Votes and flags cannot come from the allowance.** Votes that arrive after a verdict are rejected, so a flag storm
  could use up a large juror's. A vote or flag that takes effect is therefore free; the court bounds their number.
- **Wrong guess: 256 units for a sponsor.** 1,000 stream orders take up to 2,048, so an import of the whole balance failed
  on its fee. It has 4,096.
- The allowance for each stream, 32, covers one report on each of 21 ticks with 30 positions of a million subscribers
  (`TestAllowanceCoversAReportOfEachStreamOnEveryTick`).

## Throughput

`bin/bench-peers --only ledger --runs 1 --ledger-systems streamjury` on an idle 32-core AMD EPYC VM, five alternating
runs. Every transfer pays the fee, and every balance is checked.

| Commit | Transactions/s | Median |
|---|---|---|
| c701234, no fee | 58,915; 71,018; 71,492; 76,395; 73,411 | 71,492 |
| ce744a5, fee | 67,762; 71,227; 74,830; 71,359; 68,238 | 71,227 |

The difference is inside either range.
