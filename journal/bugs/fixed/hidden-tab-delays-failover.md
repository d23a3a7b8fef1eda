# A hidden tab takes up to a minute to leave a frozen primary

Status: fixed

Found by an independent test of the browser subscriber.

**Cause:** each timeout was set from the previous one's callback. Chromium wakes such a chain only once a minute in a tab that has been hidden for five.

**Fix:** a timer runs its callback in a `MessageChannel` task, which ends the chain (web/subscriber/src/driver/clock.ts). The stall fell from 58 s
to 0.8 s. A hidden tab still rounds each timeout up to a second.

**Cost:** one more task for each timeout.

**Test:** `TestBrowserLeavesFrozenPrimaryWithoutChainedTimeouts` in test/datapath.
