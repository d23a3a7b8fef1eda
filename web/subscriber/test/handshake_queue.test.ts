import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Handshake, HandshakeQueue } from "../src/driver/handshake_queue.js";

test("handshakes with a relay that answers overtake all those with one that does not", async () => {
  const queue = new HandshakeQueue((url) => (url === "healthy" ? Promise.resolve() : new Promise(() => {})));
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

/** Queues handshakes with five URLs that each take durationMs. Resolves to the aborted URLs once one has opened. */
function openSlowHandshakes(queue: HandshakeQueue, durationMs: number): Promise<string[]> {
  const abortedUrls: string[] = [];
  return new Promise((resolve) => {
    let timeout: NodeJS.Timeout;
    const finishAll = () => resolve((handshakes.forEach((handshake) => queue.removeHandshake(handshake, false)), clearTimeout(timeout), abortedUrls));
    const handshakes = ["1", "2", "3", "4", "5"].map((url) => ({
      url,
      startHandshake: () => (clearTimeout(timeout), void (timeout = setTimeout(finishAll, durationMs))),
      abortHandshake: () => void abortedUrls.push(url),
    }));
    handshakes.forEach((handshake) => queue.addHandshake(handshake));
  });
}

test("a slow path aborts no handshake, although a probe takes only one of its three round trips", async () => {
  assert.deepEqual(await openSlowHandshakes(new HandshakeQueue(() => sleep(600)), 1800), []);
});

test("a probe that the page may not send aborts no handshake", async () => {
  assert.deepEqual(await openSlowHandshakes(new HandshakeQueue(() => Promise.reject(new TypeError("Failed to fetch"))), 900), []);
});

test("turns grow behind a proxy that answers probes itself", async () => {
  assert.ok((await openSlowHandshakes(new HandshakeQueue(() => Promise.resolve()), 900)).length <= 1);
});

test("the delays that a browser adds to each handshake with a relay overlap, once one has opened", async () => {
  const queue = new HandshakeQueue(() => Promise.resolve());
  const pending = new Set<Handshake>();
  const addHandshake = (url: string): Handshake => {
    const handshake: Handshake = { url, startHandshake: () => void pending.add(handshake), abortHandshake: () => void pending.delete(handshake) };
    queue.addHandshake(handshake);
    return handshake;
  };
  const openHandshake = (handshake: Handshake) => (pending.delete(handshake), queue.removeHandshake(handshake, true));
  const [first, ...others] = ["delayed", "delayed", "delayed"].map(addHandshake);
  await sleep(600);
  assert.deepEqual([...pending], [first]);
  openHandshake(first!);
  const last = addHandshake("other");
  assert.deepEqual([...pending], others);
  others.forEach(openHandshake);
  assert.deepEqual([...pending], [last]);
});

test("after a failure the newest handshake with a URL that has not failed is next", () => {
  const queue = new HandshakeQueue(() => new Promise(() => {}));
  const startedIndices: number[] = [];
  const handshakes = ["dead", "healthy", "healthy", "healthy", "dead"].map((url, index) => ({ url, startHandshake: () => void startedIndices.push(index), abortHandshake() {} }));
  handshakes.forEach((handshake) => queue.addHandshake(handshake));
  for (const index of startedIndices) queue.removeHandshake(handshakes[index]!, handshakes[index]!.url === "healthy");
  assert.deepEqual(startedIndices, [0, 3, 1, 2, 4]);
});

test("after a refusal that the browser has delayed, all handshakes with the next URL start together", async () => {
  const queue = new HandshakeQueue(() => new Promise(() => {}));
  const startedUrls: string[] = [];
  const handshakes = ["dead", "healthy", "healthy"].map((url) => ({ url, startHandshake: () => void startedUrls.push(url), abortHandshake() {} }));
  handshakes.forEach((handshake) => queue.addHandshake(handshake));
  await sleep(1100);
  queue.removeHandshake(handshakes[0]!, false, true);
  assert.deepEqual(startedUrls, ["dead", "healthy", "healthy"]);
});

test("a handshake learns of each success before it, and of no failure", () => {
  const queue = new HandshakeQueue(() => new Promise(() => {}));
  const events: string[] = [];
  const handshakes = ["a", "b", "c", "d"].map((url) => ({ url, startHandshake() {}, abortHandshake() {}, recordProgress: (isQueued: boolean) => events.push(`${url} ${isQueued ? "waits" : "starts"}`) }));
  handshakes.forEach((handshake) => queue.addHandshake(handshake));
  handshakes.forEach((handshake, index) => queue.removeHandshake(handshake, index < 2));
  assert.deepEqual(events, ["b starts", "c waits", "d waits", "c starts", "d waits"]);
});
