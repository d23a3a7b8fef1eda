# A colluder receives more with an audit ticket than it pays for

Status: open

Known issue (Droppers): Colluders that use their audit tickets to the limit add audit traffic that no budget pays for, so its limit of 1% is not guaranteed: 0.05% in `cartel-flood`.

**Found by.** One run of `cartel-flood` on real processes, on an overloaded machine. Its worst three epochs were at 1.04%. The whole run was at 1.02%, and at 0.91% without the flood.

**Cause.** An issuer charges a peer or a seat [a sixteenth of a ticket's batch limit](../limited-tickets.md), which is the least that an honest sample costs. [The pool](../audit-pool.md) is charged
at most a seat's budget, and nothing for a peer. The separate buckets before it left enough unused to hide that.

**Partial fix.** Under a sentinel a peer's share is 0.01%, from 0.02%; honest peers used a tenth of that. One run then had 0.91% in its worst three epochs, and 0.82% in all, against 0.78% without the flood.
Colluding seats, and peers without a sentinel, can still draw 16 times their budgets.

**Not fixed.** A higher price would refuse honest seats their samples, and a lower limit would cut those short in bursts. Only the target knows what it sent, and its word cannot charge the pool.

**Test.** `TestTicketPriceCoversItsBatchLimit` in internal/audit, an expected failure.
