# One wake-up for each frame

## Problem

At full scale the devices used 117 cores against a limit of 26, and the Go scheduler took more of that than the signatures. A subscriber made 2.1 context switches for each frame:

- The link's goroutine passed the frame to the goroutine in `Next`. Go wakes a second thread for each goroutine that becomes ready.
- An idle link continued on a new goroutine after each frame, to shrink its stack, which did the same.
- Each heartbeat postponed the subscription's timer, which still fired early. A Go timer wakes a thread even after `Reset` or `Stop`, and the runtime's monitor thread too.
- Each write set a deadline, which woke the process 10 s later.

## Design

1. **`Next` borrows its primary's link** and reads it, while it would otherwise wait. Any other event, and the end of the context, interrupt that read by a deadline. A subscription then has no goroutine of its own.
2. **A frame waits at most 10 ms for the application.** Otherwise the application's slowness would count as the relay's lateness. A link has that much spare time, which only waiting for a frame restores. When it runs out, the link's
   own goroutine takes over, until it has time to spare again. Restoring it at each read would have missed an application that calls `Next` often, but less often than frames arrive.
3. **Timers share one timerfd,** and leave its heap when they are postponed. Writes of a subscription have no deadline, because the core closes a link that does not answer.
4. A verifier with one link remembers no signatures.

A watchlist, a backup and a WebSocket keep their goroutines. A WebSocket does not survive a read deadline.

## What each gains

The subscribers' µs of CPU time for each delivery, with the variants side by side on 8 idle cores each, three times. `delivered.toml` ran for 55 s, and `published.toml` for 12 s.

| Variant | `delivered` | `published` |
|---|---|---|
| Neither | 150; 141; 138 | |
| Only the timers | 131; 124; 119 | 41.7; 39.0; 35.7 |
| Only the read in `Next` | 136; 125; 123 | |
| Both | 110; 102; 98 | 39.0; 37.5; 34.5 |

Memory is unchanged, at 204 to 212 MiB for each process in every variant. The guess was that one goroutine less would show, but the application's stack now grows for the signature check.

## What remains

On 500 streams a read brings 2.2 messages in 1.5 batches, and costs 74 µs: the signature 31%, the scheduler 20%, the two system calls 15%, TLS 6% and the core 11%. Nothing is in the cache.
That is 1.25 times nats.go for each message, so **the target of 1 is missed.**

| Option | Outcome |
|---|---|
| One goroutine polls all of a watchlist's sockets, and checks their signatures together | Not built. It could save about half of the scheduler's share and of the signatures' (computed), which would just reach the target. It needs a second way to read, and gains nothing for a device with one stream. |
| Skip the read that finds the socket empty | Go forgets a socket's readiness at the start of each read, so a frame could be missed. |
| Switch to the application as a coroutine | The reader would stop for as long as the application works, as it does now, and for all streams. |

With `site_rtt_ms`, the simulator delays each segment by a Go timer in the device's process. Its figures for devices include that wake-up.

A later profile, of 500 streams on a busy machine, had the signature at 26%, the scheduler at 16%, the reads at 12%, the core at 6% and the timer of unread links at 3%. On a cluster's worker the scheduler had 27%, and that timer about 3%.
A longer limit than 10 ms would save most of the timer's share in a process with many subscriptions, and nothing on a device with one. It was not built, and **the target is still missed.**
