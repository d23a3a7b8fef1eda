# A lying leader could make a restarted follower renew a superseded publisher's lease

Status: fixed

**Found by** a review of the registered runs, by reading the code.

**Symptom.** The leader keeps a follower behind, and both return an old run log.

**Cause.** A node bounds the age of its state by the time of the next seal. After a restart that rests on a majority's clocks alone, and a liar that
is needed for the majority can lower it.

**Fix.** `GetRunLogs` also bounds the age by the node's own clock, or by the median clock if that is earlier. One member cannot lower the median below
every honest clock.

**Cost.** While only two of three nodes run and one's clock is ahead by more than the permitted age, no lease is renewed.

**Test.** `TestOneMembersClockMakesNoOldStateRenewALease` in internal/ledger/node.
