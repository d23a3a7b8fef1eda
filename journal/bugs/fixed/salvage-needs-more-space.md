# `ledger salvage` needed many times the space that the guide stated

Status: fixed

**Found by** a tester of the ledger's storage, on real processes.

**Symptom.** It failed with "no space left on device" with three times the directory's size free.

**Cause.** A backup file holds every record uncompressed, also those of the cold directory, and the guide was older than the compression.

**Fix.** The guide states the real need. The command compares it with the free space before it writes the file, and names both numbers. The need
itself is unchanged: a compressed backup file would be a new format.

**Cost.** None.

**Test.** `TestBackupThatCannotFitIsRefusedWithItsSize` in internal/ledger/node.
