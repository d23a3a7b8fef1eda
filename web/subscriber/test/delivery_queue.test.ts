import assert from "node:assert/strict";
import { test } from "node:test";
import { getTime } from "../src/driver/clock.js";
import { DeliveryQueue } from "../src/driver/delivery_queue.js";
import type { Grant } from "../src/driver/grant.js";
import { GrantKeeper } from "../src/driver/grant_keeper.js";
import type { IssuerSession } from "../src/driver/issuer.js";

test("an outage of the issuers does not count toward the timeout of a payload key", async (context) => {
  let nowMs = performance.now();
  context.mock.method(performance, "now", () => nowMs);
  const queue = new DeliveryQueue();
  const header = { keyId: 1n, firstSequence: 1n, messageCount: 1, publishedAtMicros: 1 };
  queue.addEntry({ header, frame: new Uint8Array(1), after: 0n } as unknown as Parameters<DeliveryQueue["addEntry"]>[0]);
  const takeCount = () => queue.takeDeliveries({ decrypters: new Map() } as Grant, getTime(), true).map((taken) => taken.catch(() => [])).length;
  assert.equal(takeCount(), 0);

  nowMs += 20_000;
  const unreachable = { requestGrant: () => Promise.reject(new Error("unreachable")) } as unknown as IssuerSession;
  const keeper = new GrantKeeper(unreachable, false, { handleGrant() {}, handleRenewal() {}, handleTicket() {}, handleRefusal() {}, handleIssuerFailure: () => queue.restartKeyTimeout() });
  keeper.start();
  await new Promise((resolve) => setTimeout(resolve));
  keeper.stop();
  assert.equal(takeCount(), 0);

  nowMs += 20_000;
  assert.equal(takeCount(), 1);
});
