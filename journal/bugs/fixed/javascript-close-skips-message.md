# In JavaScript, the cursor after close() covers an undelivered message

Status: fixed

**Found by.** A tester of the clients.

**Symptom.** A program called `close()` while a message was waiting, and resumed from `subscription.cursor`. It got 34 of 40 messages, and no gap.

**Cause.** The reader moved its cursor as it selected an event, and the driver then discarded that event because it was closed.

**Fix.** The reader tests for the closure before it selects each event.

**Cost.** None.

**Wrong guesses.** A test of `closed` before the batch is awaited would miss a `close()` during its decryption, and between its messages.

**Test.** web/subscriber/test/reader.test.ts closes the reader after every event of the vectors that the Go reader writes.
