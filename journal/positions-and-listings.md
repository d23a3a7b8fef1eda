# What a subscriber's position and a watchlist may omit

Testers showed thirteen bugs in cursors and watchlists, many of them silent losses, although the stream's core held. Most reduce to two rules.

1. **A position changes only as an event is returned.** A resume from it at any instant reproduces everything that was not.
2. **A watchlist may omit only a stream that no current listing named.** A listing waits for nothing, and every retry is a resume.

No check had either rule: the simulation resumed only after a delivered message, and the history checker had no watchlist.

## The gap at a start

| Option | Result |
|---|---|
| No cursor until the gap is returned | Not built: cursor 0 means "the next message", so a resume loses messages. |
| Every resume in an overlapping run reports the gap | Not built: false for as long as the run has its flag, up to an hour. |
| The cursor precedes the first message until then | Chosen. Such a resume reads the retained history, with the gap in its place. |

## A position among last values

| Option | Result |
|---|---|
| The last returned value's sequence number as a plain cursor | Not built: it replays replaced values, and hides the repeats that carry the older ones. |
| Start at the current last values, and skip those up to that number | Not built: a subject that was returned and then deleted stays in the consumer's table. |
| Store the range that holds the values, and that number | Chosen. It takes three numbers, so only the cursor file has it. |

The first version reported a possible gap at each resume. The range can begin at index 0 of a run, above the previous run's end, which looks like a hidden run. A possible gap
that ends within the range preceded the first subscription, and is now dropped.

## Last values without a majority

The first rule was a possible gap unless a majority had a current proof, or every relay had answered. It failed two existing checks, which were right:

| Check | Failure | Change |
|---|---|---|
| A busy stream with three of five relays frozen | A gap, although the feed was live | A frame that is published after the first answer shows that the feed is current. |
| The simulation's clean histories | Needless gaps in 20 and 27 of 500 | None was a timeout: the core gave up as soon as relays had refused, as those of a new route do. It now redials them for its 2 s, and half of an even route suffices, because that meets every majority. 0 of 500 in both. |

## A closure in the round of a join

The ledger dates a closure only by its last seal, 2 s wide at the default epoch.

| Option | Result |
|---|---|
| Order grant and closure by log position | Not built: the closure always follows the view of an issuer that still grants the stream. |
| Continue on the open stream after any closure in that round | Built. It broke `TestStaleIssuerEndsNoSubscriptionToAReopenedName`, where a join, a closure and a new stream follow within one round and the subscription must end. |
| The issuer replaces the closure's time by its own, if it saw it promptly | Built. It broke `TestSubscriptionToAStreamThatHadClosedContinuesOnTheOpenOne`: an issuer that has long been stale can return just after the closure. |
| That time is a field of its own, and counts only after a current first grant | Chosen. |

## Checks

`TestCursorResumesWithEveryUnreturnedEvent` draws 300 histories with crashed, overlapping and provisional runs, retained values and evictions. It runs the real core and reader, resumes before and
after every event, and compares what remains. The JavaScript reader replays 48 of them, and is closed after every event. The history checker's probe `watchlists` runs twelve watchlists beside real issuers.
In one run of 90 s each, with seed 1, the subscriber package from before these fixes named 359 streams over all watchlists and failed the check, and the fixed one named 546 and passed.

That run showed one limit. An issuer that has failed ranks last for a minute, so listings do not alternate with it. If the other one loses the ledger in that minute, it hides
new streams until it notices, for up to 10 s. The fixed watchlists found one stream that late, and reported its closure as an error. Another seed may fail the check there.
