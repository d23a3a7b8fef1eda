# A dashboard that is current, or says how old it is

## Problem

With every publisher stopped for minutes, the overview still showed 38.9 deliveries a second. The ledger now expires such
reports, but a page that is rendered once goes stale in the same way in an open tab. Its optional `<meta refresh>` lost the
focus and typed text, and a chart's values needed a mouse.

## Updating a page

| Option | Result |
|---|---|
| `<meta refresh>` | Reloads the document. When the dashboard is down, the browser's error page ends the refreshing. |
| Replace `<main>` from a script | Not built: it keeps the search field, but drops a selection, a table's scroll position and the focus. |
| A DOM-morphing library | Not built: the binary builds without npm, so it would be a committed copy. |
| Patch differing nodes by index | Chosen. A row that moves changes the focused link's target, so the focus is then moved to the link with the old target. |

Table order and chart selection are applied to the fetched document before the patch, so the patch needs no exception for
them. The modules are JavaScript with JSDoc types, which `tsc` checks and nothing has to build. A failed update keeps the old
figures under a banner with their age, because an engineer on call needs the last known state.

Updating by default lets 60 visible tabs use the whole rate limit. Updates are therefore refused while less than half of the
burst remains.

## Recomputing a case

The old commands needed a configured genesis. On a second paste `export` refused to overwrite its file, and `case explain`
then verified the old one. An overwrite flag would not fix that: any failed export would still leave the old file. The
commands are now one `&&` chain in a new temporary directory, and download the genesis from the dashboard, with the member
files once those differ from it.

## Wrong guesses

- Filling a chart's missing epochs with 0 is right for pay and wrong for a deposit, which is only recorded with a charge. Lines
  have gaps instead.
- The case list had a "Slashed" column, which understated a loss as the case page had. The whole loss needs one query for each
  row, so the list has the verdict's sentence instead.
- The full-scale benchmark failed twice with three ledger nodes: 6,000 relay clients and their servers in one process
  exceeded 20,000 open files. With one node the slowest median was the overview's 274 ms, and the slowest load 665 ms.

## Page loads

The highest median and maximum of 5 loads in each section, by the [benchmark's method](../docs/benchmarks.md).

| Section | 60 relays, 120 streams, ms | Full, ms |
|---|---|---|
| Overview | 116 / 211 | 274 / 350 |
| Streams | 120 / 196 | 184 / 665 |
| Relays | 105 / 145 | 157 / 566 |
| Quality | 100 / 140 | 101 / 197 |
| Cases | 83 / 92 | 67 / 385 |
| Settlements | 81 / 102 | 95 / 526 |
| Sponsors | 75 / 118 | 111 / 499 |
| Ledger | 64 / 74 | 60 / 149 |
| Search | 101 / 114 | 121 / 446 |
