# The browser subscriber as a port of the Go core

**Problem.** The first TypeScript subscriber was a second design, with its decisions inside socket code. It had the Go
subscriber's faults, such as a connection for each gap, and its manual listed four differences of its own.

## Options

| Option | Result |
|---|---|
| Compile the Go core to WebAssembly | Not built or measured. Every page would load Go's runtime, and would still need the driver. |
| A simpler policy for browsers | Not built. Reports and receipts decide relays' pay, so two policies would need two sets of trials. |
| Port the core, and replay the Go core's steps | Chosen. The bundle grew from 147 to 194 kB, or from 43 to 59 kB with gzip. |

The port omits the counts that only auditors read, and the dial queue of clients with thousands of subscriptions. It
returns the same actions, wake time and status in the 25 committed scenarios, and in 300 random fault schedules of
205,000 steps. Those take 72 MB, so `make test-browser` generates them. The first replay failed because the vectors held
the route in nanoseconds, unlike every other duration; the port itself needed no correction.

Times are `number`s in microseconds, exact up to 2^53; only sequence numbers and IDs are `bigint`s. The order of backups
turned out to depend on Go's PCG generator and shuffle, so these are ported too, and a fixture now pins them.

## What a page lacks

- **A pinned TLS key.** The first plan was to check the service key's endorsement and the ticket's signature. That
  proves too little: a proxy can forward a genuine ticket and replace the publisher key beside it. The issuer now signs
  the keys in a grant.
- **Backpressure.** `WebSocket` reads without limit, so the driver closes it at 4 MiB and resumes from the relay's
  history. `WebSocketStream` has backpressure, and is used where it exists. With either, a reader that paused received
  all of a 32 MB burst.
- **Synchronous cryptography.** A link verifies up to 32 frames concurrently and emits their events in order; one at a
  time was not measured. The ticket's release is signed in advance, because a page that unloads cannot wait.
- **The issuers' addresses.** A redirect names a pinned endpoint. The page tries its own URLs, and then refuses the
  redirect.

## Measurements

`go test -tags browser ./test/datapath -run '^$' -bench BrowserDelivery -benchtime 1x`: 50,000 messages of 200 bytes in
10 s over loopback, in Chromium 156, on 32 shared cores at a load average of 23 to 74. No run lost a message or received
a duplicate.

| Primary drops, from second 1 | p99 delay of three runs (ms) | Dials |
|---|---|---|
| Nothing | 4, 4, 7 | 1 |
| 10% of batches | 9, 8, 9 | 2 |
| Every batch | 697, 692, 680 | 2 |

The benchmark's first version dropped every batch from the first one on, and was expected to give the same figure. Its
p99 was 10.2 s. A subscriber that has seen no batch takes the stream for idle, and waits for the next heartbeat. The
Go core has the same rule, and `liveBackup` avoids it.

The test of withholding counts only receipts that the issuer accepts. It found that the issuer refused every receipt
before its first audience sample of an epoch.

## WebSocketStream crashed the page

`TestBrowserFollowsReplacedServiceKey` sometimes hung. We first looked for a loop in our own code, but Chromium had left a crash dump
of the renderer each time. The test restarts every relay in turn.

| socket | runs passed | renderer crashes |
|---|---|---|
| `WebSocketStream` | 99 | 12 |
| The same, closed only once, never after its end, and after its last write | 52 | 7 |
| `WebSocket` (chosen) | 56 | 0 |

The trigger inside Chromium is unknown. The price is that no page can slow a publisher. 41abb4b is the last commit with both sockets.
