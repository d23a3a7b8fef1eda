# A crashed daemon exits with 2, which the systemd units never restart

Status: fixed

**Found by.** An independent test of the operator's tools, on real processes.

**Symptom.** A ledger node that ran out of address space ended with exit code 2. That code means invalid input, and the
units exclude it from restarts.

**Cause.** It is the Go runtime's exit code for a panic or a fatal error.

**Fix.** On Unix the program ends such a crash with SIGABRT. It disables core files, which would hold private keys,
unless `GOTRACEBACK=crash` asks for one.

**Rejected options.** Setting `GOTRACEBACK` in the units would leave installed units and other supervisors as they are.

**Cost.** A crash prints every goroutine.

**Test.** `TestCrashDoesNotExitWithTheCodeOfInvalidInput` in cmd/streamjury.
