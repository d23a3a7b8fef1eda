# The manual contradicts itself in 30 places

Status: fixed

**Found by** two readers who listed every promise; their lists end with the [core's](../../testing/promises-core.md) and the [clients'](../../testing/promises-clients.md) contradictions.

**Cause.** A summary on one page omitted a condition that another page gave.

**Fix.** Each summary now has the condition, or links to it. One was wrong about the product: a revoked account keeps the payload keys of its grant, which last for up to `ticket_lifetime`, not 65 minutes.
Shorter grants would keep that stronger promise, but end every subscription after an hour without issuers. The guide now gives the real time and the remedy.

**Left.** Case proofs, compressed segments and incremental backups have tests, but no fixture of a release. The archive of `make dist` now has the journal, and still lacks the source files that the manual links to.

**Test.** None can show a contradiction of meaning; test/docs checks the links and runs the commands.
