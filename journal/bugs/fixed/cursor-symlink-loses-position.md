# A cursor file that is a symbolic link is replaced

Status: fixed

**Found by.** A tester of deployments in the field.

**Symptom.** The link led into a volume, and its directory was recreated between two runs. The second run skipped 50 messages, and exited with 0.

**Cause.** The atomic write renamed a new file over the link.

**Fix.** `OpenCursorFile` resolves the link, also a dangling one, and locks and writes the target.

**Cost.** The target's directory must be writable.

**Wrong guesses.** `filepath.EvalSymlinks` alone fails before the first run, when the target does not exist.

**Test.** `TestCursorFileIsAtTheTargetOfItsLink` in subscriber.
