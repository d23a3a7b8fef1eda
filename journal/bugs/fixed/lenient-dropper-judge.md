# The simulator excused droppers that stayed or kept unearned pay

Status: fixed

**Found by.** A review of the checks' history.

| was | is | planted violation, in internal/sim/report |
|---|---|---|
| A missing ejection for path faults was `unjudged` below 600 relays, which is every file in scenarios/adversaries | A violation at any size | `TestSmallNetworkMustEjectForPathFaults` |
| "Unpaid" allowed 5% of the assigned pay beyond what was earned | 1%, the loss that costs no relay anything | `TestEachDropperIsHeldToItsRequirement`, at 167 and 170 |
| Without a sentinel, a dropper that recognizes relays needed no ejection | It needs one | `TestNetworkWithoutSentinelMustEjectDropperThatRecognizesRelays` |
| The demo's total dropper forwarded heartbeats | It forwards nothing | `TestRelayThatForwardsNothingIsEjectedFromTheDemoNetwork`, in internal/sim/trials |

**Result.** At first the demo's total dropper stayed, in three runs of three. Since the fix of
[quiet-relay-forwards-nothing](quiet-relay-forwards-nothing.md) the demo passes, with that ejection after 70 s of the permitted 90 s. It
failed in a run with a load average of over 300 on 32 cores, in which the jurors abstained. Scenarios that show
[path-fault-droppers-stay](../path-fault-droppers-stay.md) now exit with 1. `make scenarios` has not run since this change.

**Independent check.** Each row holds in the code, and a reading found no further excuse. A dropper that serves every auditor must lose only 85% of what
receipts could withhold, which is nothing without billed accounts. No scenario on real processes was repeated.
