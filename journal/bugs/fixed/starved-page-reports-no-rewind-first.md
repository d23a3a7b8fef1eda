# A page that was short of CPU delivered something else before a rewind

Status: fixed

**Found by.** One run of the browser tests, at a load average near 200 on 32 cores, while the hypervisor took 44% of their time.

**Symptom.** In `TestBrowserLeavesAFutureRunOfTheReplacedKey`, the delivery after the forged message was not the rewind. The test did not print it.
The page had counted the four expected messages, so it may have been a further gap.

**Attempts.** The same build passed 36 of 36 runs. So did 16 runs with a delay of 2 s or 7 s at one of four steps. The test now prints that delivery.

**Cause.** The test assumed that only the primary has the forged run, but left the other relays with the replaced key. A starved page dials a backup, and
that relay then follows its peers in turn, with a doubling delay. Once it has fetched the run, the next publisher continues above it. Nothing is revoked, so
the page correctly reports a possible gap. With a live backup and a delay of 40 s, two of two runs showed that gap and four messages. A delay of 5 s was too short.

**Fix.** `publishFutureRun` in test/datapath first gives the new key to the other relays. The same delay then gave the rewind in two of two runs. Two Go tests
had the same race.

**Another failure of that run.** `TestBrowserWithAnEmbedderPolicyLeavesAFrozenHandshakeAfterAProbe` saw no answered probe. By reading, the page cancels
a probe at the frozen handshake's timeout, so the test required a speed. It now lets the probe finish, and waits for the answer.
