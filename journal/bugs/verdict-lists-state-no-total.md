# The dashboard's lists of verdicts and of recent loss state no total

Status: open

Known issue (Stalls and wrong reports): The dashboard's lists of verdicts and of recently reported loss say that they have more rows, but not how many.

**Found by.** A review of every cut list, after a tester of the dashboard had found [one without any sign](fixed/dashboard-cuts-lists-silently.md).

**Cause.** A node counts neither closed cases nor reports of loss. The other lists are counted by reading them. The closed cases grow with the network's
age, and the overview would read three epochs of reports at each refresh. A stored count needs a new archive format, and so a rebuild on every node.

**Test.** `TestCutListOfVerdictsStatesItsTotal` in internal/cli/dashboard, an expected failure.
