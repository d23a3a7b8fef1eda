# A NATS client that joined a new gateway by its last values missed messages

Status: fixed

Found by a tester of the clients. With 600 streams, 1 to 25 messages of each lay between `Streamjury-End` and the first live one.

**Cause.** A request's own subscription could start before the output's, which at a first start begins with the next message.

**Fix.** An answer waits until the output has subscribed to the stream, and until the values reach the output's cursor.

**Cost.** Until a new gateway's first restart or reconnection, a request for a new stream waits for the output's next listing.

**Test.** `TestLastValuesWaitForStartOfOutput`.
