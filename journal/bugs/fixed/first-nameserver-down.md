# With the first nameserver down, a command never reaches the ledger

Status: fixed

**Found by** an independent test of likely user reports.

**How it showed.** A lookup took 5.02 s, and `status` ended with "ledger unavailable" after 90 s.

**Cause.** The dial timeout of 5 s included the lookup and canceled it. Requests to issuers have the same timeout.

**Fix.** A lookup outlasts its dial. While a later lookup of that name takes over 250 ms, a dial uses the last result.

**Wrong guesses and rejected options.** A growing timeout in the ledger client would have left the dials of issuers and
relays broken.

**Cost.** While nameservers are slow, a changed address applies one lookup later.

**Test.** `TestLookupThatOutlastsADialServesTheNextOne` in internal/transport.
