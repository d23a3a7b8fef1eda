# A suspended relay lifted its own suspension

Status: fixed

**Found by.** An independent test of the money rules.

**Symptom.** An unreachable, suspended relay started and ended maintenance. It took back its position and was paid for the next epoch.

**Cause.** Maintenance replaced the status, and its end always made the relay active.

**Fix.** Under rules 3 the end of maintenance restores the suspension while its case is open, and asks for a jury that tries to reach the relay.

**Cost.** A relay that was repaired in maintenance waits for that jury, or for about `T/20 + 5 s` if none is ordered.

**Test.** `TestMaintenanceLiftsNoSuspension`.
