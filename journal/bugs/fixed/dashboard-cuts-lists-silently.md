# The dashboard cut lists without a sign, and called a network healthy during a case

Status: fixed

Found by a tester of the dashboard, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A settlement showed 10 of 80 streams, and sorting put 9,000 first while a hidden one paid 9,000,000,000 | A preview looked and sorted like a whole list | It states both counts, and the browser does not sort it |
| "All epochs" of a closed stream began with "No payments." | Pages counted back from the present | They count back from its closure or its last charge |
| "Every ledger node, relay and open stream is working" during a case or a maintenance | The summary read neither | An open case needs attention, and the sentence counts the relays in maintenance |
| Reasons had Go's escapes and ungrouped amounts | They were the command's text | The page has its own notation |
| Narrow screens cut or broke amounts and names | Missing wrapping rules | Amounts wrap between groups, and cards and badges wrap |
| "Saw loss" and a suspension had no explanation | | Each has one |

**Cost.** The pages of a sponsor, of its charges, of the sponsors and of an epoch's quality read their whole list to count it.
Two lists still [state no total](../verdict-lists-state-no-total.md).

**Test.** `TestPages`, `TestOverviewStateFollowsItsWorstCause`, `TestReasonGroupsDigitsAndKeepsTheName` and `TestPagesInBrowser`, now also at 320 px, in
internal/cli/dashboard; `TestAnswersAboutClosedPeriodsOutlastRemovals` in internal/cli for the closed stream.
