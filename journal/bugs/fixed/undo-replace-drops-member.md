# The documented undo of a replacement removes the healthy old member

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** Member 4 replaced member 3 and never started, so 3 kept voting. The guide's undo, `admin remove-member 4`,
left members 1 and 2, and one crash then stopped the ledger.

**Cause.** The state forgot member 3 at the replacement, and its ID could not return. Only the wait for the learner kept
it in Raft.

**Fix.** Under rules 3 the state remembers the replaced member until the new one approves a beacon key, or the members
change otherwise. Removing the new one until then brings it back. A replacement of a member that never started passes
the original member on.

**Rejected options.** Reading the approvals only at the removal: a restore that discards the key erases them, and
removing a lost member would then bring back one that left long ago. Each seal therefore clears the entry.

**Cost.** A field in the state's header. A network on rules 2 behaves as before until it activates rules 3. If the old
member was replaced because its key leaked, the undo gives that key a share again; replace the new member instead.

**Test.** `TestRemovalUndoesAReplacementOnlyIfTheNewMemberNeverStarted` in internal/ledger/machine.
