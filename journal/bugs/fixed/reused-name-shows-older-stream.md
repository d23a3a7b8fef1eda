# A reused name selected its older stream

Status: fixed

Found by a tester of the settlement, on real processes.

**Symptom.** `stream show` printed the older of two closed streams of one name, from 30 minutes after the newer one's closure.

**Cause.** An unfinished run keeps a closed stream in the live state for longer. It then had the name there, and a node asked the archive only after `not_found`.

**Fix.** Under rules 5, when a name selects a refunded stream, the node also asks the archive, and returns the higher ID.

**Cost.** That lookup waits for the archive. The lookup of an open stream does not.

**Test.** `TestAnswersAboutClosedPeriodsOutlastRemovals` in internal/cli.
