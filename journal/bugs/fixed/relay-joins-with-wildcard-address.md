# `relay join` accepted the address 0.0.0.0

Status: fixed

Found by an independent reading of the commands.

**Cause.** The address was checked only for its form. Nobody else could reach such a relay, so it would lose its pay and be suspended.

**Fix.** `relay join` and `relay update` refuse an unspecified IP address before they submit anything.

**Cost.** None.

**Test.** `TestRelayAddressCannotBeAWildcard`.
