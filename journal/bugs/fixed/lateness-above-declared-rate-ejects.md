# A publisher above its declared rate gets a relay ejected for lateness

Status: fixed

Found by an independent test of verdicts.

**How it showed.** A stream declared 1 message/s, the link to one relay carried 2, and the publisher sent 4. The relay was
ejected after 91 s (`T` = 20 s).

**Cause.** The link classifier excuses the time that a batch would queue at the declared rate, but its queue starts empty
on each connection, and a sample is always new. The comparison with a control ignored the declared rate.

**Fix.** A sample cannot know how the relay's backlog arose, so it asks only what holds for any history: from its first
signed head on, the relay must work at the declared rate. A frame is owed when such a relay would have sent it, counted from
the signed sequence numbers. Refusals get no such time.

**Wrong guesses.**

- Discarding lateness while the two heads show a rate above the declared one misses a relay that is still working off an
  earlier burst. The test has that case.
- The first version capped the queueing time at one epoch, as the classifier does. With 20 s epochs a sample outlasts that,
  and the relay still lost up to 4,558 of 60,000.

**Cost.** A relay that shows an old head on a stream that runs at its declared rate is not accused of lateness, because it
looks like one with a backlog. Streams that declare no rate are unaffected.

**Later.** On a machine whose processes waited over 10 s for a CPU, one run of the reproduction deducted 3,212 of 60,000, and ejected nobody. Its log does not
name the cause, and the relay itself may have been late. Two further runs opened no case and deducted nothing. One had every process on one core. The other paused the
other relays, the sponsor daemon and the stream's clients at random, for up to 7 s each.

**Test.** `TestLatenessAboveTheDeclaredRateIsNoFaultOfARelay` in internal/audit.
