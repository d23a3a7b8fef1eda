# A relay that never ran sat in the jury pool

Status: fixed

**Found by.** An independent test of the money rules.

**Symptom.** A relay joined before the launch and was never started. The membership of epoch 4 listed it, and its seats could never vote.

**Cause.** Only a relay that joined after the launch had to be heard first, so that a network can be set up before its relays start.

**Fix.** Under rules 3 any other leaves the pool when it becomes absent without ever having been heard, until its first keepalive. One that joined
under earlier rules leaves it as a [dead relay](long-pause-ejects.md) does.

**Cost.** None.

**Test.** `TestRelayThatNeverRanIsReplacedAndHasNoSeats`.
