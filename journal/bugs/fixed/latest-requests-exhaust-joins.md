# After 1,024 requests for last values, a gateway answered one every 2 s

Status: fixed

Found by a tester of the gateway. The further requests failed at the account's limit of joins.

**Cause.** Each request opened a subscription.

**Fix.** A request's subscription stays open for 15 s, and keeps a table of the last values, which a gap discards. Beyond a burst of 128 joins, a
stream's requests share it. An answer waits until the table has every message that the output had sent, so `Streamjury-End` still joins the live feed.
Requests wait for each stream separately, so a dead stream delays no other.

**Cost.** A requested stream is received twice for 15 s. A shared answer can lack a message that the gateway has not received yet, for up to 15 s if
it is cut off.

**Wrong guesses.** A timed cache would end below messages that a client has missed on the output.

**Test.** `TestOutputHistory/ManyLatestRequests`.
