# A relay's watch never learns that its sponsor was restricted

Status: fixed

**Found by** an independent test of money and the ledger's API.

**How it showed.** Three epochs after `admin admit --restricted`, the watch still said `restricted=false`.

**Cause.** A sponsor's record was sent only with a changed route, and a restriction changes none.

**Fix.** The hub stamps all streams of a changed sponsor, which also covers a watch that resumes.

**Cost.** A restriction resends the sponsor's routes, as a change of its services does.

**Test.** `TestViewsLearnThatTheirSponsorIsRestricted` in internal/view.
