# `admin activate-rules` reports a rejection, and the rules are activated

Status: fixed

**Found by.** An independent test of the operator's tools, commands and books.

**Promise.** Exit code 3 means that nothing changed but the fee. An activation cannot be undone.

**Symptom.** The node that received the command lost its peers for 3 s. The command exited with 3 and `ledger member 1 does not answer`, and rules 3
came into force moments later, in five of six runs. The second release does the same with rules 2.

**Cause.** The client fails over after 3 s, while the first node keeps the proposal for 5 s. The second node refuses the copy in `findRefusal`
(internal/ledger/node/screening.go), which records nothing, so the first copy still applies. `SubmitSigned` (client/submit.go) reports an unknown outcome for a resent
transaction only if it is refused as expired or unpaid. `CheckGrowth`, an unknown signer and a lifetime that is too long are unrecorded refusals too (read).

**Fix.** A node marks every rejection that it does not record with `is_unrecorded`. The client reports an unknown outcome for it if an earlier attempt had a connection to a node.

**Rejected option.** Treating every resent transaction so would turn plain rejections into exit code 5 whenever the first node is down.

**Cost.** Such a command exits with 5 in place of 3. A node of an earlier release sets no mark.

**Test.** `TestUnrecordedRejectionIsFinalOnlyIfNoEarlierCopyWasSent` in client, `TestAcknowledgementSaysWhetherARejectionIsRecorded` in internal/ledger/node.
