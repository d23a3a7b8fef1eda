# After a host crash, a durable source's message could wait an hour

Status: fixed

Found by a tester of the gateway. The replacement did not publish a final score within 90 s.

**Cause.** The predecessor's pull request took the message, and only a later delivery revealed that.

**Fix.** A pull request lasts 2 s. Between two of them nothing is in flight, so the session compares the consumer's count of deliveries with its own,
and restarts if it is higher.

**Cost.** Three requests every 2 s while the source is idle.

**Wrong guesses.** The mismatch was expected to need a second look; that holds only with overlapping requests.

**Test.** `TestInputHistory/ForeignPullRequest`.
