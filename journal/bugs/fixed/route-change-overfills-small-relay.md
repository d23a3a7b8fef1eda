# A change of the route gives a small relay more subscribers than its capacity, and burns its pay

Status: fixed

**Found by** an independent test of the promises, on real processes.

**Promise.** An issuer fills at most its share of 75% of a relay's capacity.

**Symptom.** One sponsor has 600 billed subscribers on five relays. One declares a capacity of 40, and has 30. After a change of the route it serves 40
and refuses the rest, who read from their backups and send receipts. Renewals do not end that.

| Change, with `T` = 20 s | That relay's pay withheld in four epochs |
|---|---|
| None | none |
| Another relay starts maintenance, and no substitute exists | 66% |
| `stream update --relay-count 6`, in a pool of six | 36%, also on the second release; 7% with 400 subscribers |
| The same in a pool of eight | none; it held the position for a tenth of an epoch |

**Cause.** `renewLease` (internal/issuer/audience_table.go) checks the capacity only for a new slot. A held slot maps to another relay when the number of positions changes or
its position is vacant. The ledger counts a vacant position's subscribers at no relay, and excuses overload only with [several sponsors](sponsors-exceed-capacity.md).

**Wrong guess.** Lowering the count from 5 to 3 among equal relays, with 370 subscribers and room for 300, burned nothing. A subscriber that no backup serves counts no loss.

**Fix.** A renewal whose slot has a new primary draws another slot if that relay is full and another is not (`moveTicketLocked`). The tickets of a vacant position count at the
relays that serve them. Both changes of the route then withheld nothing.

**Cost.** A tick visits each lease of a stream with a vacancy. If every relay is full, the subscriber gets [the least full](full-relays-overfill-small-relay.md), because a refusal would not disconnect it either.

**Test.** `TestRenewalsAfterARouteChangeKeepToARelaysCapacity` in internal/issuer.
