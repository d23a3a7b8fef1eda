# `--latest` prints nothing when its primary has restarted

Status: fixed

Found by an independent test of the data path.

**How it showed:** A fifth of the subscribers got no message, although four relays retained it.

**Cause:** The first relay's empty history was taken as the stream's.

**Fix:** The subscription starts below the proven head, and repairs that message from the other relays. It is no gap if none
has it. The same change removed a false gap after the latest message, when the publisher had crashed before the subscription.

**Cost:** When no relay retains the message, each is dialed once. An unreachable one delays newer messages until 2 s after
the start.

**Test:** The `latest_` scenarios of `TestStartScenarios` in internal/subscribercore.
