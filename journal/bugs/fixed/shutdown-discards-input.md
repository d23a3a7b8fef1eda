# During a shutdown the embedded server accepted input and discarded it

Status: fixed

Found by a tester of the gateway. With one frozen relay, about 250 messages vanished in 3 s, and the gateway exited with 0.

**Cause.** The gateway stopped reading at the signal, and stopped the server only after the publisher's `Close`.

**Fix.** While it waits for the confirmations it answers input with errors. It then sends a notice, answers what preceded that, and stops the server
before it closes the publisher. Reading the same path showed that a message without a reply subject could fail its confirmation unreported. Those are
now confirmed in groups every 250 ms, and a failure gives a notice with their number.

**Cost.** Each stop of a gateway with core input puts one notice on `streamjury.errors`, and takes up to 250 ms longer. Closing a stream within 250 ms
of its last message can give a needless notice.

**Wrong guesses.** Closing the clients first would lose the replies that are due.

**Test.** `TestInputWithoutMajority`, `TestInputHistory/TakeoverWithoutReplies`.
