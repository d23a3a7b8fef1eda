# The listeners for browsers refuse a proxy that offers at most TLS 1.2

Status: fixed

**Found by** an independent test behind nginx 1.22, which answered 502.

**Fix.** They accept TLS 1.2 with ECDHE and authenticated encryption. The pinned transport between the product's own programs still needs 1.3.

**Test.** `TestBrowserListenerServesConfiguredCertificate` in internal/cli.
