# One value that did not fit into the last values stopped a durable source for ever

Status: fixed

Found by a tester of the gateway's fixes. The gateway exited with 1 at the same message after every restart. 77964582 had continued.

**Cause.** The [fix of the source](status-header-blocks-source.md) kept every message up to 16 KiB for a later publisher. Each publisher inherits the
full table, and refuses a larger value of a retained subject even without the retain flag.

**Fix.** A message that every publisher would refuse is terminated and reported, as in 77964582.

**Cost.** That value is not published, and its subject keeps the earlier one. Removing the earlier value first would send subscribers an empty message
that the feed never had.

**Test.** `TestInputHistory/FullRetainedTable`.
