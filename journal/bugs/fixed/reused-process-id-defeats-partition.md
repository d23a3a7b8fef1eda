# The history checker's partitions missed a node, and its clone of a new member could not start

Status: fixed

**Found by.** The history checker's `minority` and `crash`, in one network.

**Symptom.** Node 5 answered five queries while it should have received nothing. A clone of node 6 exited with code 1.

**Cause.** Both faults were the checker's. No answer was stale: `linearizability` passed, and node 5 had applied six rounds that node 6 sealed during the
partition. Node 6 also was the only node that did not lose node 4 in the previous partition, so no partition blocked its connections. The proxy
finds a connection's owner in `/proc/ID/fd`, and also searched the IDs of exited processes, which the kernel reuses for threads. That reuse is inferred; the
record holds no process IDs.

Node 6 had replaced a member of the genesis, and its clone lacked its `--members`.

**Fix.** An exited process owns no socket, and a clone gets the arguments of its original.

**Test.** `TestExitedProcessOwnsNoSocketAfterItsIDIsReused` in test/robustness/cluster. The clone needs
`make robustness ROBUSTNESS_FLAGS="--episodes replace,clone"`, and a draw that selects the new member.
