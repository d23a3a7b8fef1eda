# A follower acknowledged an entry that it never wrote

Status: fixed

**Found by** the deterministic simulation, in one seed of 1,000.

**Cause.** In one turn a follower took an entry from the old leader, and then the new leader's replacement. The Raft library kept the first
acknowledgement, and only the replacement reached the disk. No command was lost: the new leader had won without that entry, so no majority could acknowledge it.

**Fix.** The core drains the library before it steps a message of a later term.

**Test.** `TestEntryThatANewLeaderReplacesInTheSameTurnIsWrittenBeforeItsAcknowledgement` in internal/ledger/replica/consensus.
