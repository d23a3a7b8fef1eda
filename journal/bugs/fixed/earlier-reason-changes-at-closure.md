# Under rules 5, closing a stream changed the reason of an earlier epoch

Status: fixed

**Found by** a tester of the operator's tools, who recorded every answer about each settled epoch through an upgrade.

**Symptom.** An epoch of rules 4 said `from stream "prices", which lowered the pay of a position`. After the activation of rules 5 the sponsor raised the pay
and closed the stream, and that epoch said `which closed`. No amount changed.

**Cause.** The inference of rules 4 reads the stream's present status and price. It names a closure if the stream also has no charge two epochs later, as in an outage.

**Fix.** The inference ignores a closure after the activation's round. A stream that had closed by then keeps its price, so neither input changes again.

**Other option.** Comparing the closure with the epoch's end would correct more reasons, but would change them at the activation.

**What remains.** Until rules 5 are active a node must answer as the fourth release does, because clients compare two nodes. The last two epochs
before the activation still read a charge that is not settled yet. A stream that closes without any relay has no time of closure in the archive, and counts as closed earlier.

**Test.** `TestClosureUnderRules5ChangesNoInferredReason` in internal/cli, and `tools/earlier-reason-changes-at-closure` in test/reproductions.
