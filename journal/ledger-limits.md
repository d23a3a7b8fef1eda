# IDs and records that cannot run out

## IDs

One sponsor could use all 1,048,576 stream IDs for nothing, and a join and a withdrawal used up a relay ID for a fee of 2.

| Option (computed, at the default unit fee) | Cost of 1,048,576 IDs | Why not |
|---|---|---|
| A flat fee of a few units | A few million | Cheap for an attacker, and breaks every script that funds an account exactly |
| A refundable bond | 0 | Closing returns it |
| Reusing IDs | | Archives, statements and cases name them |
| **A free range, then a rising price** | 2.1 billion for relays, 118 million for one sponsor's streams | Chosen |

Streams also lose their lifetime limit. The limit now counts streams that still have a deposit, and a sponsor may hold no more than remain free. A closed stream
used to add free fee units for ever, and no longer does. Relay IDs keep their limit, because they index the presence bitmap.

## Settlements

700,000 streams of 64 relays made a settlement larger than a history record, which stopped every replica. A limit on positions does not bound
that size, because each change of a holder adds a share. The list of shares is derived data, so a settlement that is too large drops it, and then the charges.
What cannot be dropped comes to at most 176 MiB of the 256 MiB (`TestLargestAbridgedSealFitsOneRecord`). Rules 1 abridge above the record limit too: no stored history can
contain such a record, and a halted ledger can continue.
