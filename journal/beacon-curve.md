# The beacon's curve library

**Problem.** `kilic/bls12-381`, which `drand/kyber-bls12381` wraps, is archived. kyber has an adapter for Cloudflare's
CIRCL, which is maintained and multiplies in constant time. No other library was tried.

`go test ./internal/beacon -run '^$' -bench Round/bls -benchtime 400ms -cpu 1`, three alternating runs in ms, with 5 members,
on a shared 32-core VM at a load average of 40:

| Operation | kilic | CIRCL | CIRCL with proofs and shared doublings |
|---|---|---|---|
| Sign one share | 0.21, 0.27, 0.25 | 0.35, 0.45, 0.27 | 0.29, 0.31, 0.43 |
| Combine and verify | 1.8, 2.5, 2.1 | 5.9, 3.6, 3.7 | 4.7, 4.2, 5.1 |
| Verify | 1.2, 1.7, 1.5 | 2.2, 2.2, 2.0 | 2.2, 2.9, 3.1 |
| Verify a batch of 128 | 36, 49, 38 | 75, 76, 73 | 35, 42, 54 |
| Key generation, all members | 35, 51, 41 | 135, 136, 118 | 135, 139, 195 |

The last two columns run the same code in the first three rows, which shows the noise. A leader spends about 5 ms of each
2 s round, so the slower arithmetic matters only to `verify`. Its batches have 64-bit public weights, and a constant-time
multiplication processes all 256 bits. One double-and-add loop over the whole batch returned it to the earlier cost.

## Wrong guesses

- **The adapter is a drop-in replacement.** It verified drand's published signature at once, but the fixed vectors changed:
  CIRCL's sampler writes its random integer directly into the scalar's internal form. Sampling the integer with kyber and
  converting it restored the same keys and signatures.
- **CIRCL's pairing accepts the identity as a signature,** because it converts both points with one inversion. A test
  showed that it does not, and the guard was removed.
