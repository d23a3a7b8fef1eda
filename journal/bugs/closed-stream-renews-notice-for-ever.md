# A leaving relay can never withdraw its stake if its streams close after a verdict of downtime

Status: open

Found by an independent check of the promises.

**Promise.** A leaving relay serves a notice of at most `2 T`, which is renewed while a jury finds a fault, and can withdraw
its stake, bond and held pay four epochs later. A partition never costs an honest relay its stake, and a waiting case expires after `3 T`.

**How it showed.** With `T` = 20 s, a relay's port was blocked for about 36 s, and its owner ran `relay leave` meanwhile. The verdict
was `unpaid`, and the port opened again. While the successor case waited for its budget, the sponsor closed the relay's only
stream. Six epochs later the relay was running and reachable, the case still waited, and `notice_ends_at` was still being renewed. It
repeated in three of three runs. With the stream open, the case closed and the notice ended.

By the code nothing ends this state while the daemon runs: a leaving relay gets no new stream, and `relay withdraw` is rejected. Stopping
the daemon leads to an ejection, which burns the held pay and the bond.

**Cause.** `advanceNotice` (internal/ledger/state/court_rules2.go) renews the notice without limit while `RequiresService`
(internal/ledger/court/continuation.go) holds, which it does for a confirmed successor of a verdict of downtime. That case gets no
panel because its accused has no stream (`requestPanel`), and `expireIfObsolete` closes it only once the notice has ended.
A case that waits for a second jury meets the same condition. [accused-relay-never-gets-streams](accused-relay-never-gets-streams.md)
has the same waiting case, but a fix in rebalancing would not reach a leaving relay.

**Script.** [closed-stream-renews-notice-for-ever.sh](../../test/reproductions/core/closed-stream-renews-notice-for-ever.sh)
