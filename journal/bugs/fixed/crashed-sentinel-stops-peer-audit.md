# A crashed sentinel switches off the peer audit too

Status: fixed

Found by an independent test of verdicts.

**How it showed.** After the only sentinel was killed, a relay dropped 12% for four epochs without a case, in a network that
was large enough for peers alone.

**Cause.** Peers and issuers took a registered address for a running sentinel. Peers only forwarded reports, discarded those
that nobody took, and kept a fifteenth of their budget.

**Fix.** A peer checks a report itself when no sentinel takes it, and has the budget of an unwatched stream while a report waits.
The issuer, which holds peers to their budgets, tries a handshake with its sentinels at most every `T/20`.

**Cost.** The ledger does not know of the crash. Panels keep half of their share and screen a flag twice, and `status` still
states the minimum traffic for a sentinel. The reproduction's dropper is ejected after 17 s all the same (`T` = 20 s).

**What remains.** The reproduction held in 58 runs of its own, but failed in two of two runs beside the other reproductions: one case
opened, and the dropper stayed. A publisher that writes in bursts gives the same symptom
([jury-cannot-afford-fast-stream](../jury-cannot-afford-fast-stream.md)), and one that is short of CPU may do so. That was not traced.

**Later.** The reproduction failed once more, after the flag. See [jurors' unspent budgets](jurors-abstain-with-unspent-budget.md), and the open
[limit of a jury's budget](../jury-cannot-afford-fast-stream.md).

**Tests.** `TestPeerChecksAReportThatNoSentinelTakes` in internal/audit, `TestReportWaitsForARestartedSentinelWhileThePeerChecks`
in internal/auditnode, and `TestSentinelCountsOnlyWhileItListens` in internal/issuer.
