# A pause of four epochs, or a lost machine, ejected an honest relay

Status: fixed

**Found by.** An independent check of recorded histories.

**Symptom.** One of 12 relays was stopped for four epochs. It was ejected, and lost its held pay and its bond, although a pause must cost
only the pay for that time.

**Cause.** All downtime beyond `1.25 T + 5 s` ejected, also that of a relay that claimed no pay and had long been replaced.

**Fix.** Under rules 3 only the first epoch without keepalives counts toward an ejection, and the excused outage covers it. The relay
is suspended, needs no further jury, leaves the jury pool after three epochs, and returns with its next keepalive.

**What remains.** A second outage within three epochs still ejects, as does a relay that sends keepalives and is unreachable. Both lose
over 10% of the traffic that they were assigned, which is how a dropper looks.

**Cost.** A dead relay keeps its stake, bond and pay until its owner leaves.

**Upgrade.** Under rules 3 a relay that stays down is suspended instead of ejected.

**Test.** `TestOneAbsenceCostsOnlyItsPay`, `TestLongAbsenceSheltersNoOtherFault`, `TestDeadRelayNeedsNoJuriesAndLeavesTheJuryPool`.
