# A replay store at its limit stopped all NATS output

Status: fixed

Found by a tester of the clients. With 35 MB of messages and a data directory of 40 MiB, a live client lacked over 200 messages, and `/readyz` was
200.

**Cause.** The embedded server refuses writes at 75% of the free space, and live clients get the output only through those writes.

**Fix.** From three quarters of that limit, each checkpoint discards the oldest messages of the replay, with a warning. Another server's refusal
clears readiness.

**Cost.** On a disk that is too small, the replay is shorter than its retention. Output that fills the last quarter within a second is still refused
once, and repeated.

**Wrong guesses.** `MaxBytes` reserves space, and the limit that it must fit changes with the free space at each start.

**Test.** `TestFullStoreDiscardsOldestReplay`.
