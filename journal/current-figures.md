# Figures that end when their source does

## Problem

With every publisher or every relay stopped, `status` and the dashboard went on showing the last deliveries and healthy streams. The
ledger keeps a report until the next one, and each command and page derived its own figures from it. The runway ignored what
relays had already earned in the current epoch. A relay with a mistyped address was ready and paid.

None of the options below was built twice, so they have no measurements.

## Where a figure is derived

| Option | Outcome |
|---|---|
| A library that each client calls | Rejected: health needs every relay's presence and the runway needs the service so far, and sorting by urgency would download every stream |
| Set expired reports to zero in the state machine | Rejected: the audit's weights and budget read them, and a publisher that is only cut off from the ledger would stop the audit of its streams |
| Derive on the node in `internal/figures`, and return the result with each record | Chosen. `status` visits 40,000 streams in 29 and 50 ms (the worst of three, in two runs) |

A chart needs the past, which no query can derive, so each settlement of rules 2 records the deliveries that were current at its end.

## Wrong guesses

- I took the ledger's heartbeat transactions to be in use. No publisher sent one, and an issuer skipped its own whenever any stream
  had a report due, so running daemons would have looked stopped.
- A publisher's heartbeat confirms every stream of its key. A process that publishes only some of them would keep a stopped
  process's streams alive, so it repeats its own rates instead.
- `stream list --unhealthy` was first sorted by urgency. The node sorts again for each of the 20 pages: 1,041 ms for 40,000 unhealthy
  streams, against 666 ms by ID, in separate runs on a shared machine. Sorted lists are for pages that show only the top.

## A wrong public address

| Option | Outcome |
|---|---|
| Leave it to juries | Rejected: nobody samples a relay whose streams are idle |
| Ledger nodes connect to each relay | Rejected: anyone with a stake could direct their outgoing connections |
| The relay connects to itself before every keepalive | Rejected: a flood of connections would make an honest relay absent |
| It does so until one attempt succeeds or a publisher connects, once for each address | Chosen |

This catches mistakes. A relay that removes the check is an unreachable relay like any other, which is the court's business.
