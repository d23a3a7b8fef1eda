# One billed subscriber switches off the audit of a free stream

Status: fixed

Found by an independent test of the court.

**How it showed.** One stream had only billed subscribers, and another 200 free ones and one billed one. A relay of the second
dropped every batch for four epochs, without a sample or a case.

**Cause.** Where the median stream has no free subscriber, free ones had no weight on any stream with a billed one. Four of
the five positions then counted 0 subscribers, and auditors skip such positions.

**Fix.** At a position without a billed subscription, the free ones count as at least one, with one report right among them.
The sentinel's sweep finds the relay if none of them has that right.

A larger floor was rejected. That stream looks exactly like a billed one on which an attacker holds idle free tickets, which
[ejected honest relays](../../free-accounts.md). The first reproduction chose a position whose count was not 1, and now finds none,
so it was rerun with any relay that carries only that stream.

**Cost.** A relay that also carries billed streams can drop such a stream within its allowance, if one subscriber of it is under
1% of its deliveries. Idle free tickets can add one subscriber to a position that has none.

**Test.** `TestOneBilledSubscriptionLeavesEveryPositionAudited` in internal/weighting.
