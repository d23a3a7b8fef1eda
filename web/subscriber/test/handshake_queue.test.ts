import assert from "node:assert/strict";
import { test } from "node:test";
import { type Handshake, HandshakeQueue } from "../src/driver/handshake_queue.js";

test("handshakes with a relay that answers overtake all those with one that does not", async () => {
  const queue = new HandshakeQueue();
  const events: string[] = [];
  const frozen = [0, 1, 2].map(() => ({ url: "frozen", startHandshake: () => void events.push("frozen"), abortHandshake: () => void events.push("abort") }));
  frozen.forEach((handshake) => queue.addHandshake(handshake));
  const openHandshake = (): Promise<void> =>
    new Promise((resolve) => {
      const handshake: Handshake = {
        url: "healthy",
        startHandshake: () => queueMicrotask(() => resolve(void (events.push("healthy"), queue.removeHandshake(handshake, true)))),
        abortHandshake: () => assert.fail("a handshake that opens at once was aborted"),
      };
      queue.addHandshake(handshake);
    });
  await Promise.all([openHandshake(), openHandshake()]);
  frozen.forEach((handshake) => queue.removeHandshake(handshake, false));
  assert.deepEqual(events.slice(0, 5), ["frozen", "abort", "healthy", "healthy", "frozen"]);
});
