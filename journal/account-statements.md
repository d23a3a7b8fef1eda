# Statements from running totals

## Problem

Jury fees appeared in no statement, forfeited pay was listed as earned, and nothing tied a sponsor's charges to its balance.
A statement for any period must reconcile to the unit within a second, and a day's charges of 40,000 streams, 5.76 million lines,
must print within 10 s.

## Sums

| Option | Outcome |
|---|---|
| Add up the period's movements in the query | Rejected on paper: an owner of 6,000 relays has 1.7 million a day |
| Store each account's running totals by kind, and subtract two of them | Chosen: 21 ms for that owner's day |

An upgraded network's history does not state the holdings at the upgrade. Recording them would put every account into one record,
and replaying rules 1 would make the archive a second state machine. The opening amount is instead the present amount less the later
movements. That reconciles by construction, so the checks do not rely on it: they start from the genesis, or compare with the
state as it was at that time in random histories.

A settlement happens up to a round after its epoch's end. Dated there, an epoch that ends at midnight would be charged to the next
day. It is dated at its epoch's last millisecond, which makes every range of epochs a period.

An ejection burns held pay without naming epochs. Held pay is released oldest first, so earnings attribute the forfeit to the newest.

## A day's lines

The first release took 222 to 383 ms for one epoch, which extrapolates to 32 to 55 s for a day. Formatting alone, in ns a line
(`BenchmarkStatementLine`, three alternating runs on a shared machine):

| Format | `fmt`, `encoding/json`, `tabwriter` | `strconv` for numbers, and a plain table |
|---|---|---|
| Text | 1,297 to 1,496 | 387 to 452 |
| JSON | 1,578 to 1,730 | 290 to 339 |
| CSV | 683 to 790 | 478 to 526 |

The node also sends columns of 32,768 lines instead of 2,000 messages with their lists of relays, and decodes into one reused
charge; the command requests a page while it prints the last. I did not measure these three separately. A day now takes 3.8 to 4.5 s
(the worst of three, in two runs). `--by-stream` prints 144 times fewer lines and takes 3.5 to 4.0 s, so fetching one page at
a time is now the limit.
