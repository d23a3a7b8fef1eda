# A leader without its cold directory kept an empty node from catching up

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** A wiped node stayed `recovering`, and its transfer failed every 12 s, although the third node held the whole history.

**Cause.** Only the leader sends records, and it never gave up the leadership.

**Fix.** A transfer that fails on the sender's own records passes the leadership to the next voter, in the order of IDs.

**Wrong guess.** The existing choice of a successor, the most up-to-date voter with the lowest ID, would alternate between two nodes of five that both
lack the records.

**Cost.** One change of the leader for each such failure. If no voter has the records, the leadership moves on about every 12 s while a node waits for
them.

**Test.** `TestOnlyReplicaWithTheRecordsBecomesTheSender` in internal/ledger/replica.
