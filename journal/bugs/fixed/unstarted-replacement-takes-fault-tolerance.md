# While a replacement had not started, one crash stopped all clients and all pay

Status: fixed

**Found by** a tester of the settlements, on real processes.

**Symptom.** Node 4 replaced node 3 and did not start, and node 1 crashed. Nodes 2 and 3 settled epochs, but commands failed with "no second member
agreed", and running relays got 2,600 of 7,000. An incremental backup would have waited too.

**Cause.** Clients took the list of members for the list of nodes to contact. A replaced member leaves the first at once, but votes until the beacon
has a new key.

**Fix.** Under rules 5, `Network.leaving_members` names those members, a watch's `members` includes them, and clients contact them. `Network.members`,
and with it the right to take a backup, is unchanged. A backup asks the client's contacts, or the only member that `members` lists.

**Cost.** Nothing changes before rules 5, because two releases must give equal answers. A client of an earlier release learns a leaving member only
from a watch.

**Test.** `TestReplacedMemberIsAContactUntilTheNewKeyIsActive` in internal/ledger/node, `TestClientsUseAReplacedMemberUntilItsSuccessorHasStarted` in
internal/cli.
