# A relay that died in maintenance could not leave, and maintenance held pay without limit

Status: fixed

**Found by.** Independent tests of verdicts and of the operator's manual.

**Symptom.** A relay was killed in maintenance, and every `relay leave` was rejected. Another's pay stayed held through 60 epochs of maintenance.

**Cause.** Held pay aged only in epochs of service, and a relay with held pay had to serve a notice.

**Fix.** Under rules 3 held pay also ages in an observed epoch that ends without a case against the relay. An absent relay may leave. Its
notice ends once it has been absent for three epochs, the time in which any accusation arrives, unless a panel has seen it drop.

**Cost.** A dropper that starts maintenance before any accusation gets its remaining pay after four epochs. It used to have to serve them, or a notice.

**Test.** `TestDeadRelayCanLeave`, `TestConfirmedDropperCannotLeaveByStayingAbsent`, `TestMaintenanceDelaysNoUncontestedPay`,
`TestMaintenanceReleasesNoMoneyWhileItCanBeContested`.
