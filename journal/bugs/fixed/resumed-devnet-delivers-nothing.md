# A resumed devnet says that it is ready, and refuses every subscription

Status: fixed

**Found by.** An independent test of the ledger's clocks, disks and restores, on real processes.

**Symptom.** A devnet that was resumed after 14 days delivered none of 10 messages in 30 s: every new ticket had
expired. Its running relays were marked absent dozens of times.

**Cause.** The ledger settles at most 8 epochs in a round, so with a devnet's short epochs its time stays in the past
for about 7 s for each day of downtime. Daemons follow that time, which then races past each ticket's expiry.

**Fix.** The devnet starts its relays and sponsor, and reports readiness, only after the catch-up, and says why it
waits.

**Cost.** The start takes as long as the catch-up. With epochs of 10 minutes, a ledger catches up a day in 18 rounds.

**Test.** `TestResumedNetworkIsReadyOnlyAfterItsCatchUp` in internal/devnet.

**A suspected regression.** The reproduction later failed in its set-up under load: "the resumed devnet did not become
ready". The fault was the script's. It took the first child of `python3` for the devnet, but `python3` was a wrapper
with short-lived children of its own. So the first devnet was never stopped, and the second rightly exited with "another
devnet is running". The relay's digest in /dev/shm and its `heartbeat` file were wrong guesses. With the interpreter
called directly, the reproduction holds at 0ab2bd5. That commit and 421477e both settled about 430 epochs a second, with
`GOMAXPROCS=2` on a loaded machine.
