# The warning of a restore or fork is plain text in a JSON log

Status: fixed

Found by an independent test of the operator's tools.

**Promise:** `log_format` applies to all commands, and running clients log a restore. The files in deploy/config select JSON.

**How it showed:** a relay with `log_format = "json"` wrote `2027/01/09 02:47:52 WARN the ledger was restored from a backup; ...`.
A collector that parses the log drops this line, or stops at it. `sponsor run` and `publish` write the same line.

**Cause:** internal/relaynode/node.go, internal/sponsornode/node.go and internal/cli/session.go leave `client.Config.Logger`
unset, so the client uses `slog.Default`. By reading, that also bypasses `log_level` and the daemons' log queue, and applies
to the warning of a forked node too.

**Fix:** all three pass their logger to the client. It has no cost.

**Test:** `TestRestoreWarningHasTheLogFormat` in internal/cli.
