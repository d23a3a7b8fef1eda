# A route that was added to a gateway with its own source was dropped silently

Status: fixed

Found by a tester of the gateway's fixes. The route's messages vanished without an error, and `/readyz` was 200.

**Cause.** A subscribing gateway set its source's subjects only when it created it, and no client may change them.

**Fix.** The gateway marks the source that it creates by its description, and sets its subjects to the input filters in each session. An operator's source stays as it is.

**Cost.** One request at the start of a session.

**Test.** `TestInputHistory/ChangedRoutes`.
