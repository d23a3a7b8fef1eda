# One late line for a closed stream ends a wildcard's publisher

Status: fixed

**Found by.** A tester of the manual, with real processes.

**Effect.** `publish 'scores/*'` exited, and every live stream lost its publisher.

**Cause.** Without `--json` any line's error ended the command.

**Fix.** With several streams, an unknown or superseded one is logged, and the command exits with an error at the end.

**Cost.** A mistyped name under a wildcard no longer stops the input at once.

**Test.** `TestErrorOfOneStreamEndsNoOther` in internal/cli.
