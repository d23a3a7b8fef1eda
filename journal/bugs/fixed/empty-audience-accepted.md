# An issuer without `token_audience` admits a token for another audience

Status: fixed

**Found by** an independent check of the documented promises.

**How it showed.** A token with `"aud": ["billing", ""]` was admitted.

**Cause.** The unset audience, an empty string, was looked up in the list.

**Fix.** Empty elements are dropped before the check.

**Cost.** None.

**Test.** `TestInvalidTokensAreRefused` in internal/issuer.
