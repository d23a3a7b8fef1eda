# The start of a large watchlist in Node

## Problem

Node took 28 s to get the last values of 2,000 streams, and the `subscribe` command 1.4 s. Nobody had profiled it.

## What the profile showed

A stream needs a key pair, three signatures, about six signature checks, some hashes, a key derivation and a WebSocket. Node runs each WebCrypto call as a job on another
thread. Starting those jobs took 23% of the main thread, and their argument checks about as much again; a hash of 30 bytes cost as much as a signature.

Two workarounds for browsers also ran in Node: a `MessageChannel` for each timer, and one handshake at a time for each relay. The second costs nothing on loopback. With 70 ms
round trips, 400 streams on one relay would take at least 56 s (computed).

## Change

`wire/primitives.ts` has the four operations, and Node's entry point replaces them with the synchronous calls of `node:crypto`. Imported public keys are shared. Node skips both workarounds.
These were not timed apart.

From the start of `Watchlist.open` to the last of 2,000 last values, on a devnet of 8 relays that shares six cores with Node 20; one run each:

| Epoch | Before: s, CPU-s, MiB | After |
|---|---|---|
| 20 s | 14.7, 24.0, 313 | 10.6, 13.8, 265 |
| 600 s, under the profiler | 17.2, 27.8, 312 | 10.7, 14.7, 297 |
| 20 s, under the profiler, on a saturated host | 36.9, 42.8, 346 | 22.9, 24.7, 271 |

So half of the 28 s was the host's load. The rest is now flat: signature checks 25%, signing and key generation 7%, sockets about 25%. It is 5 ms a stream, seven times the Go client's.
A program that follows thousands of streams should use a [gateway](../docs/gateway.md).

A page opens its limit of 240 streams, with their last values, in 2.9; 2.7; 2.5 s. Chromium runs the handshakes with one host one at a time. That was left as it is.

## Wrong guess

That the devnet's short epoch was the cause, with 1,000 heartbeats a second during the start. The long epoch is no faster.
