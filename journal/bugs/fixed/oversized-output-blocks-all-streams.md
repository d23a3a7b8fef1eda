# One message above the NATS server's `max_payload` blocked the output for good

Status: fixed

Found by a tester who used the product as a customer would. The next message never arrived, and the previous one was repeated every second.

**Cause.** The error ended the session, and the next resumed before the same message.

**Fix.** The message becomes a gap, with a warning.

**Cost.** None.

**Wrong guesses.** Refusing such a server at the start would stop gateways whose messages are all small.

**Test.** `TestOutputHistory/OversizedMessage`.
