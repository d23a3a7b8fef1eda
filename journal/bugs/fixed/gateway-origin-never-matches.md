# `gateway_origin` accepted values that no page could match

Status: fixed

Found by a tester who used the product as a customer would. With a last slash, a GET got 403 while the page's WebSocket was accepted.

**Cause.** HTTP compared the text, and nats-server parsed it.

**Fix.** Each origin is normalized at the start, and what is none is refused.

**Cost.** A setting such as `*`, which matched nothing, now prevents the start.

**Test.** `TestOriginsAreNormalized`.
