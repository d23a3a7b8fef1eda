# A second optional column hides a number that an unquoted comma splits

Status: fixed

**Found by.** An independent test of the ledger and the commands.

**Promise.** An import refuses an ambiguous number, such as an unquoted `30,000` (docs/sponsor.md).

**Symptom.** Under `name,pay_per_epoch,funding,description,notes`, the row `quotes,1,500,150000,prices,` created a stream with a pay of 1 and a funding of 500, without a warning about the file.
Without the last column it is refused. The second release has the fault too. A dry run also accepts these rows:

| columns after `funding` | row | read as |
|---|---|---|
| `owner,notes` | `a,300,30,000,alice,` | funding 30 |
| `owner` | `a,300,30,000` | funding 30 |
| `deadline_ms,notes` | `a,300,30,500,,` | funding 30 |
| `min_relay_stake,publisher_key` | `a,2,500,250000,,` | funding 500, least stake 250,000 |
| `notes` | `a,1,500,50000` | funding 500 |

**Cause.** `checkSplitNumbers` (internal/streamlist/streamlist.go), the fix of [notes-column-absorbs-digit-group](notes-column-absorbs-digit-group.md), counts a surplus cell as evidence only if
the last column holds a number. With two optional columns it holds the shifted text, or nothing. A group of digits under an unknown title is no evidence either, not even `000`.

**Fix.** Two cells that could be one number are refused if the second starts with 0. They are also refused if joining them leaves every required column filled, and the row has more cells than the
header or a number in a later note. A header that a spreadsheet padded with empty titles no longer makes its rows look too long.

**Cost.** More valid rows need another separator, such as `a,300,900,2026` under a column of notes.

**Test.** `TestErrorNamesLineAndCause` and `TestVariantsGiveTheSameOrders` in internal/streamlist.
