# A reproduction that crashes counts as showing its bug

Status: fixed

**Found by** an independent review of the reproductions.

**Symptom.** `test/reproductions/run` printed "as expected" for a script that failed with an `ImportError`.

**Cause.** Python exits with 1 after an uncaught exception, which is also the code for a bug that has shown. An exception in another
thread did not affect the verdict at all.

**Fix.** test/reproductions/sitecustomize.py makes both exit with 2. The runner accepts a 1 only with a verdict line, which covers shell errors.

**Cost.** None.

**Test.** An import error, a syntax error, an exception in either thread and `sys.exit` with a text were planted in a script of each Python
helper. All ten were "as expected" before, and have code 2 now. These scripts were not kept.
