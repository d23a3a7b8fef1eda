# One node's hung cold volume failed exports

Status: fixed

**Found by** a tester of the operators' tools, on real processes.

**Symptom.** An export that selected this node failed after 30 s.

**Cause.** The node stayed silent, and the client's timeout for a silent node was the command's own, 30 s.

**Fix.** The node [notices the volume](hung-cold-volume-blocks-catch-up.md), and [refuses](one-cold-volume-fails-backups.md) a whole export. The
client leaves any silent node after 20 s.

**Cost.** A download also ends after a silence of 20 s in its middle.

**Test.** `TestNodeWithAHungColdVolumeCatchesUpAndStops` in internal/ledger/node, and that of the refusal.
