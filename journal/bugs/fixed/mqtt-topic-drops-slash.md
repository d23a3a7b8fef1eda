# A `/` in a subject was dropped from its MQTT topic

Status: fixed

Found by a tester of the gateway. `fx.EUR/USD` arrived under the topic of `fx.EURUSD`.

**Cause.** Only the stream's name was escaped.

**Fix.** The output writes `/`, `+`, `#` and `%` in a subject as `%XX`. Input and requests decode exactly these four escapes, so both forms work
there.

**Cost.** A NATS client that subscribes to such a subject must use the escaped form.

**Wrong guesses.** Escaping only beside an MQTT listener would miss the user's own server, and make subjects depend on a flag.

**Test.** `FuzzSubjectsRoundTrip`.
