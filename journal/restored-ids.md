# A restore skips stream IDs

## Problem

A restored ledger continued its stream IDs from the backup, so it gave out those of the lost history again. A running publisher [refused the new stream](bugs/fixed/restore-reuses-stream-id.md),
and a lost stream's publisher could [confirm messages at its namesake's relays](bugs/fixed/stream-after-restore-misses-lease.md). Subscribers also order two streams of one name by their IDs.

## Options

All were reasoned; only the last was built.

| Option | Result |
|---|---|
| An anonymous run of 30 days for every stream that is created after a restore | Each new stream's subscribers get a possible gap for a month. The publisher still refuses the ID. |
| IDs that are local to the publisher | Fixes only the refusal, and changes the public API. |
| Skip a fixed number of IDs | A second restore of the same backup repeats the IDs of the first. |
| Skip a random number | A recreated name can get a lower ID than the lost stream. |
| Skip by the lost time alone | An import just before a quick restore exceeds any rate that 2^32 IDs can afford for a backup of a week. |
| **Skip 2^20, and 100 for each lost second** | Chosen |

A backup of a day costs 9.7 million IDs. A restore never skips beyond 2^31, so a wrong clock cannot exhaust them; about 220 such restores reach that.
Two restores of one backup repeat an ID only if over 100 streams a second were created between them, on average. The publisher's check of reused IDs remains for these cases.
