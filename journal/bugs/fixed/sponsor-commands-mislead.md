# Three commands of a sponsor mislead

Status: fixed

**Found by** a tester who followed the manual as a vendor would, with Prometheus and the shipped rules.

| Symptom | Fix | Test in internal/cli |
|---|---|---|
| `sponsor token dave 'eq/>'` gave a token that admits to nothing | A warning. A name may contain `>`, so it is no error | `TestTokenWarnsOfAWildcardOfNATS` |
| The guide's own budget was under 1% of its streams' monthly pay, and nothing said so | A warning, and another example | `TestBudgetFundsAStreamAndAppearsInTheBooks` |
| `stream import --dry-run` said "transaction rejected", although it had sent nothing | The message says so. The exit code stays | `TestDryRunSaysThatItSubmittedNothing` |

**Left, as new features.** Repricing from a file, an alert for an ejection or a silent feed, partial figures from `sponsor sla`, and requiring relays with a WebSocket port.
The dashboard and the gateway still share their default port, because programs rely on both.
