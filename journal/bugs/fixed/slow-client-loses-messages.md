# A slow NATS client lost messages and stayed connected

Status: fixed

Found by a tester of the gateway. A pause of 5 s under 8 MB/s lost over 1,000 of 10,000 messages, without any error.

**Cause.** `NoFastProducerStall` makes nats-server drop messages for a client above three quarters of its limit, which therefore never reaches the
limit.

**Fix.** The option is unset, and the server's limit is doubled. The gateway disconnects a client with 32 MiB waiting, which it checks every 100 ms,
before the server would slow the senders at 48 MiB.

**Cost.** A list of the connections ten times a second. A slow client holds 32 MiB instead of 24. Output above 160 MB/s can outrun the check, and then
stalls until the next one.

**Wrong guesses.** Unsetting the option alone delayed a healthy client by 4 to 5 s ([gateway-faults](../../gateway-faults.md)).

**Test.** `TestOutputHistory/PausedClient`.
