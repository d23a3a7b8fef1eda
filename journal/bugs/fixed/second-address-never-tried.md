# A subscriber never tries the second address of the issuers' host name

Status: fixed

**Found by** an independent test of likely user reports.

**How it showed.** The first of two addresses answered nothing, and `subscribe` got no ticket in 90 s.

**Cause.** Without a deadline, Go's dialer waits on the first address for good, and each overlapping attempt started there
too.

**Fix.** The default dial of every role resolves the name, and starts the next address after 250 ms or a failure.

**Wrong guesses and rejected options.** Rotating the addresses would also pass a host that accepts and then hangs. It was
rejected: a relay with one wrong address record would then fail half of its samples.

**Cost.** A host whose first address needs over 250 ms gets a second SYN.

**Test.** `TestEveryAddressOfAHostIsTried` in internal/transport.
