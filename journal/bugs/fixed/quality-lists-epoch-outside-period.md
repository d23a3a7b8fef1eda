# `relay quality --all` lists epoch 1 for a period before the launch

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** `--to 2020-01` gave the rows of epoch 1. `--to-epoch 0` likewise listed every epoch, in all commands.

**Cause.** The default of three epochs overwrote the start of an empty range, and 0 stood for an absent flag.

**Fix.** An empty range stays empty, and `--to-epoch 0` ends at the launch.

**Cost.** None.

**Test.** [`TestSponsorStatementCoversItsPeriod`](../../../internal/cli/statement_test.go).
