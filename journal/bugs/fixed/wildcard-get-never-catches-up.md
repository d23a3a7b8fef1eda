# After one disconnection, a wildcard GET repeated its backlog for ever

Status: fixed

Found by a tester of the clients. A client that kept up with the live stream got 84,000 repeats in 90 s, and no new message.

**Cause.** A wildcard's reconnection starts at the oldest retained message, and the whole backlog had one deadline of 10 s.

**Fix.** The 10 s start again at each message from before the request, and at each that is the least late of its stream so far. A client that is
slower than its streams has neither.

**Cost.** A slow client stays connected until it has read the messages from before its request.

**Wrong guesses.** Comparing the lag alone fails for a backlog that was published in a burst.

**Test.** `TestOutputHistory/LongBacklog`, `TestOnlyGainingClientGetsMoreTime`.
