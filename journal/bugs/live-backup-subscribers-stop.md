# Two subscribers with a live backup stop without a message

Status: not reproduced

**Found by** an independent test of the subscribers under random faults, once, at c5d56655.

**Symptom.** Two `subscribe --live-backup` processes on different streams printed nothing for 85 s and 150 s: no message, gap or status. One had stopped
by the time that its publisher paused, which its neighbours logged.

**Attempts.** Three more runs of that seed and 512 subscriptions under the same faults did not show it. There is no dump of the goroutines. A reading of the subscriber's
locks and of `relaylink` found no call that blocks under a lock.

**Guess, unconfirmed.** Another test killed them. The checker ignores an exit by SIGKILL, other scripts on that machine killed stored process IDs at their end, and the IDs wrapped every few minutes.
That does not explain why both had a live backup, as a third of the processes did.

**Watchdog.** test/robustness runs a third of its subscriptions with a live backup. When one returns nothing for 60 s, it appends every goroutine's stack and
the subscription's status to `stalled-subscription.txt` in the run's directory. The script that saw the stop is not part of the project; there, send the process SIGQUIT.
