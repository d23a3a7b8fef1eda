# An added issuer doubles a stream's audience for three epochs, so a dropper keeps half of its pay

Status: fixed

**Found by** an independent test of the audit and receipts.

**Promise.** Billed accounts' receipts burn the pay of a relay that serves only auditors, by the formula of docs/withholding.md. Audiences are current.

**Symptom.** All 100 accounts are billed, and such a relay drops a fifth of their batches. The sponsor registers and starts a second issuer, which becomes the stream's home.
`stream show` then counts 200 subscribers. Receipts withhold 43% to 44% of the relay's pay in that epoch and the next two, and 92% without the new issuer. No fault is needed.

**Cause** (read). The ledger stores a stream's only report without its issuer's index, and `SplitAudience` (internal/protocol) assigns it to the current home. The first issuer
reports its subscribers again as another issuer's. The new one inherits the stored report as its own (`applyTraffic` in internal/issuer/audience_report.go), and confirms it for
the longest lease. A subscriber that moves keeps its lease at the first issuer, so each issuer weighs its receipts against twice the real load.
[removed-issuer-burns-allowed-loss](removed-issuer-burns-allowed-loss.md) names a double count as a cost, but not its effect on pay.

**Fix.** When the number of issuers changes, the ledger stores each report with its issuer's index, and gives those of removed issuers to the stream's new home. An issuer then
reads the ledger again, and inherits only its own report. In one run on a heavily loaded machine receipts then withheld 73%, against 92% in the control. The difference was not traced.

**Cost.** An issuer reports no audience between such a change and that read.

**Test.** `TestNewNumberOfIssuersKeepsTheAudience` in internal/ledger/state.
