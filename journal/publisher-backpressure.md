# Batches, confirmation and backpressure in the publisher

## Problem
Version 1 signed each message, kept 4 MiB for each stream with no total limit, and evicted a message once it was
*written* to most connected relays. A half-open connection accepts writes, so evicted messages had reached nobody, and
`Flush` still succeeded as soon as one relay had the last message.

Three requirements conflict: memory is bounded, a burst loses nothing, and a stream keeps flowing through any relay that
is reachable.

## Options
Only the chosen rows were built.

| question | option | result |
|---|---|---|
| No majority | Block until it returns | Three relays of five could stop the stream. |
| | Count only reachable relays | "Confirmed" could mean one relay, which may lie. |
| | Continue at the declared rate; discard only what some relay acknowledged, and fail `Flush` | Chosen. |
| That failure | Report it once, as `fsync` does | A second goroutine's `Flush` would succeed for its own discarded message. |
| | Report it for the life of the publisher | Chosen. |
| Memory | Equal shares | 128 MiB over 40,000 streams is 3 KiB each, less than one large message. |
| | One pool, first come | One blocked stream takes all of it. |
| | A stream may hold as much as remains free | Chosen: one atomic counter, and no scan over streams. |

The first draft charged the declared rate's token bucket only for messages that were held back. A publisher far above
its declared rate could then still claim that rate on top, and discard messages for a majority that was only slow. Every
message is now charged.

## Cost of a message
`go test ./internal/publishercore -run '^$' -bench Publish -count 3 -cpu 1`: the core alone, 200-byte payloads, with
encryption, the signature, and the copy and acknowledgement for each of 5 relays, on a shared AMD EPYC under other load.

| messages in a batch | µs a message, three runs |
|---|---|
| 1 | 15.1 to 15.4 |
| 20 | 1.11 to 1.20 |
| 150 | 0.37 to 0.42 |

Not tried: a hash chain that lets a subscriber verify one signature for several batches, and a timer finer than Go's.
