# Messages that a JetStream source evicted were lost without a report

Status: fixed

Found by a tester who used the product as a customer would. Of 500 messages that reached a source of 100 while the gateway was down, 400 vanished.

**Cause.** The session compared delivery numbers, and never the source's sequence numbers.

**Fix.** When the deliveries skip sequence numbers, and a limit of the source can have removed one of them, a notice names the range. That also covers
a running gateway that is behind.

**Cost.** Two requests after each pull. If the source also has other subjects, the notice can be needless. If it also removes those all the time, as a
shared work queue does, an eviction is reported only beside a backlog. An evicted message that was delivered but unconfirmed at a crash is reported
only if later ones were evicted too.

**Wrong guesses.** The acknowledgement floor alone is no position, because the server moves it past evicted messages.

**Test.** `TestInputHistory/Eviction`.
