# Clients and connectors: finds, load and leads

These scripts show bugs of 03eb5fd5. Run them as root from the root of a built checkout, each in a network and mount namespace with loopback up.
They need python3, nft, ip, `/dev/net/tun`, node, chromium, and `npm ci && npm run build` in web/subscriber. Each failed in at least two runs, and passed with `CONTROL=1`.
The host was overloaded throughout, so the times are upper bounds. No find was traced to the changes of that commit.

- `cluster.py` and `gateway_cluster.py` start the network as separate processes. `restore.py` restores its ledger, and `page.py` runs a page.
- `delay.py` adds a round trip to one process group's connections through a TUN device, and needs no netem.
- `load/run_load.py SEED DURATION_S FAULT,...` is the earlier load with eleven Go, Node, Chromium and command readers. It now has the faults `restore` and `lossy_restore`, and the settings `ROUND_TRIP_S`, `LOSS_PERCENT` and `MAX_OFFLINE`.

## Finds, worst first

| Script | What goes wrong | Cause |
|---|---|---|
| `reopened-stream-confirms-lost-line` | After a restore loses a closure, a line that no relay got is reported as confirmed | `WaitForConfirmation` asks the present run of that ID (publisher/confirmation.go:12) |
| `closure-stops-durable-gateway` | Closing one stream with input ends a gateway with a durable source | The same lookup fails for a removed stream |
| `closure-fails-confirmed-lines` | `publish --json` reports delivered lines as failed after a closure | The same |
| `slow-node-reader-loses-backlog` | A slow Node reader loses almost half of a burst; Go loses none | No backpressure on the socket (socket.ts:75) |
| `last-values-precede-gateway-output` | A join by last values misses messages on a new gateway, without a gap | Requests are answered before the output has subscribed |
| `distant-majority-drops-last-values` | A restart after a crash drops all values if three relays are 600 ms away | `minorityTimeout` is 1 s |
| `wildcard-name-crashes-gateway` | One message for `scores/*` panics a gateway whose key has no stream | `p.snapshot` is nil (publisher/routes.go:124) |
| `recreated-name-ends-publisher` | A recreated stream's first line ends `publish` | `awaitedNames` is never cleared |
| `silent-node-refuses-first-line` | With one ledger node paused, a new stream's first line is refused | A timeout counts as an absent stream (publish_name.go:86) |
| `wildcard-get-never-catches-up` | A reconnected wildcard GET repeats its backlog for ever | No position in the ID, and one deadline for the backlog |
| `full-replay-store-stops-output` | At 75% of the disk all NATS output stops; `/readyz` is 200 | The replay stream has no `MaxBytes` |
| `distant-page-fails-to-open` | A page cannot open 240 streams at 250 ms | Queued handshakes time out (inferred) |
| `restore-reuses-stream-id` | After a restore, a wildcard publisher refuses a new stream until it restarts | An ID stays bound to its first stream (publisher/routes.go:138) |

## What held

| Run | Result |
|---|---|
| Load, seeds 1, 2 and 4: 104 faults, with round trips up to 600 ms, 3% loss, restores, a lease of 10 s, and a change of the hour | 49,116 confirmed, 642,656 deliveries, 982 starts at last values; no violation |
| Expiry, replacement and revocation of a token during a resume of 15 MB, in `subscribe` and Node | 12 of 12 readers had all 1,500 messages once, in order |
| A ledger outage of 54 s with a lease of 10 s, with NATS requests and a durable source | 15,180 messages on each, once and in order, and all confirmed afterwards |
| 40,000 retained subjects: 64,000 further messages, two rolling restarts, a successor, NATS and HTTP; 30,000 at 1 Mbit/s | All values, no gap |
| 36 publisher restarts with a paused ledger node, at 0 to 300 ms; 24 starts at 150 to 800 ms | No gap, no lost value |
| A page with a wildcard of 260 streams, at 100 ms | 240 receive, 20 get one error each, and no gap follows a killed or paused relay |
| 400 WebSocket subscriptions in Node, with killed and paused relays and a cut | All 357 messages each |

## Leads

- With three relays paused, those 400 subscriptions stalled for 20 to 35 s. Their process was short of CPU, which may count as congestion. 25 subscriptions stalled for 4.6 s, as with the previous package.
- Load, seed 3, at a round trip of 1.5 s: joins timed out, and three readers that restart often never caught up. Their short lifetimes may be the cause; the lasting readers lost nothing.
- 500 requests for one subject each, among 40,000 retained ones, took 18 s and 500 MB in the gateway. Each reads all values.
- Read: a POST or core NATS message just after `stream create` does not wait for the route.
- Read: in a page, a watchlist of 241 named streams throws, where the guide promises an event.
- Read: a cursor file forgets a closed stream, so one that a restore reopens repeats its retained messages.
- Not run: a publisher's start with hundreds of relays, routes of over seven relays, long outages of refusing issuers, two provisional publishers, values over two hours old, and NATS over WebSocket.
