# A wildcard never uses an issuer that was added after its URL

Status: fixed

**Found by.** A tester of tickets and revocation.

**Symptom.** The URL's only issuer stopped. Running streams renewed at a second one, but a new stream got 0 of about 740 messages.

**Cause.** Only a session learned the registered addresses, from its own grants. Listings and first requests used those of the URL.

**Fix.** A listing names the registered issuers too. The Go client remembers those of the latest current answer, by the URL's key and address, for all of its
listings and subscriptions. The ledger has no browser endpoints, so a page still uses only those that it is given.

**Cost.** None.

**Wrong guesses.** Remembering them by key alone would mix two networks in which a sponsor has the same key.

**Test.** `TestWildcardFailsOverToAnIssuerThatItsSourceLacks` in test/datapath.
