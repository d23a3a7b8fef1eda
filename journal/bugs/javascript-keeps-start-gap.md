# In JavaScript, the gap at each start stays after a crashed publisher's successor has closed

Status: open

Known issue (Stalls and wrong reports): Once a crashed publisher's successor has closed, each new JavaScript subscription begins with a possible gap until another publisher starts.

**Found by.** A tester of the clients. [The fix](fixed/closed-successor-keeps-start-gap.md) covers only Go subscribers.

**Promise.** The gap at a subscription's start ends with the crashed run's lease, or with `stream declare-dead`.

**Cause.** The successor's `RunEnd` is signed as overlapping, and stays the last frame. The route's `run_status` states when that is over, but a grant's signature does not cover the field, so the JavaScript package does not rely on it.

**Tried.** Nothing yet. Signing the field would make the grant fail in released browsers, so it needs a second signature or a new wire version.

**Test.** `clients/javascript-keeps-start-gap` in test/reproductions, an expected failure.
