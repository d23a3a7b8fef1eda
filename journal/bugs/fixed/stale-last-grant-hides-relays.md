# A stale last grant replaces the relays without telling the subscriber core

Status: fixed

**Found by** an independent review of the clients.

**Symptom.** A stream moves twice and closes while a subscriber is away, and the issuers have seen only the first move. The subscriber never
dials the relays of that route, and reports a gap for messages that they retain. It dials relays that its grant no longer lists, which fails
with `node_key of relay 0`, or with a TypeError in a page.

**Cause.** Both drivers passed a stale last grant's route to the core only if it had new keys, so that a repeated grant would not restart the drain.

**Fix.** They also pass it if its relays differ. A session drops a last grant that is older than the one it holds, so two issuers cannot
restart the drain in turn.

**Cost.** None.

**Test.** `TestLastGrantLeadsToTheRemainingMessages` and `TestBrowserFollowsTheLastGrantToTheRemainingMessages` in test/datapath.
