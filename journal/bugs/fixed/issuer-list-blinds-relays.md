# One sponsor's legal issuer list cuts its relays off from every ledger update

Status: fixed

**Found by** an independent test of money and the ledger's API.

**How it showed.** A restricted sponsor registered 1,000 issuer addresses for 300 streams. A relay's first watch message had
67 MB, above its client's limit, so it never carried another sponsor's new stream.

**Cause.** Every route held a copy of the list, and an update was split by the number of routes.

**Fix.** A part also ends at 512 KiB. The routes of relay and publisher filters omit the list, which the sponsor's record in
the same update has.

**Wrong guesses and rejected options.** Splitting alone leaves 260 KB for each stream in a relay's memory and cache. Omitting
the list from all routes breaks failover, because an issuer puts its routes in grants.

**Cost.** A program that read `issuer_addresses` from such a route must read the sponsor's record.

**Test.** `TestLargestIssuerListBoundsEachPartAndReachesARelayOnce` in internal/view.
