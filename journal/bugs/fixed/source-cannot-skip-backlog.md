# A consumer that skipped the source's backlog stopped the gateway, which stayed ready

Status: fixed

Found by a tester who used the product as a customer would. With the deliver policy `new`, no message was published, and `/readyz` was 200.

**Cause.** Each session replaced the consumer's whole configuration, and retried the refusal for ever.

**Fix.** It changes only the fields that its order and acknowledgements depend on. It is not ready while the source fails, except while a client of
the embedded server has yet to create it.

**Cost.** None.

**Test.** `TestInputHistory/OperatorsConsumer`.
