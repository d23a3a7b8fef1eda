# A browser got only six event streams from a gateway, also with TLS

Status: fixed

Found by a tester who used the product as a customer would. Chromium received six of eight streams.

**Cause.** HTTP/2 was disabled, so that the limit of connections bounded the requests.

**Fix.** With TLS the gateway offers HTTP/2, and it bounds the requests itself.

**Cost.** Without TLS browsers have no HTTP/2, so their limit remains there.

**Wrong guesses.** Under HTTP/2 a write deadline also ends an idle stream, so it must be cleared after each flush.

**Test.** `TestGateway/TLS`.
