# A move while the publisher is cut off fails every later flush

Status: open

**Found by** an independent test of the publishers and subscribers.

**Promise.** A publisher redials and resends by itself, and a message is confirmed once a majority of the relays has acknowledged it.

**Symptom.** A stream's only publisher is cut off from its five relays, and a move adds one that it reaches. After the partition every `Flush`
fails, and `publish` exits with 1: "the relays followed another publisher". There is no other, and the subscribers have every message.
The second release exits with 0.

**Cause.** The previous relays learn of the publisher's uncertain run from the new one. The publisher cannot tell whether they discarded its waiting
messages for a standby's, so it counts none of them. That is the stated cost of the fix for
[takeover-confirms-message-on-minority](takeover-confirms-message-on-minority.md).

**Test.** test/reproductions/clients/move-during-cut-fails-flush.sh.
