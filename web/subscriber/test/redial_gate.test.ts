import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as runPendingTasks } from "node:timers/promises";
import { RedialGate } from "../src/driver/redial_gate.js";
import { Socket } from "../src/driver/socket.js";
import { second } from "../src/time.js";

/** A RedialGate in virtual time, whose probes succeed for the URLs in answering. */
class GateFixture {
  now = 0;
  readonly answering = new Set<string>();
  readonly gate = new RedialGate(
    async (url) => this.answering.has(url),
    () => this.now,
  );

  async openHandshake(url: string, supportsProbes: boolean): Promise<void> {
    if (supportsProbes) this.answering.add(url);
    this.gate.recordOpen(url);
    await runPendingTasks();
  }

  /** Dials a dead url once a second, and returns the seconds at which a handshake started. */
  async listHandshakeSeconds(url: string, dialCount: number): Promise<number[]> {
    const seconds: number[] = [];
    this.answering.delete(url);
    for (let index = 0; index < dialCount; index++, this.now += second) {
      if (this.gate.needsProbe(url) && !(await this.gate.admitHandshake(url, () => false))) continue;
      this.gate.recordFailure(url, this.now);
      seconds.push(index);
    }
    return seconds;
  }
}

for (const openedUrl of ["dead", "other"]) {
  test(`handshakes with a dead relay become rare once the ${openedUrl} relay has answered a probe`, async () => {
    const fixture = new GateFixture();
    await fixture.openHandshake(openedUrl, true);
    assert.deepEqual(await fixture.listHandshakeSeconds("dead", 600), [0, 5, 10, 20, 40, 80, 160, 280, 400, 520]);
    fixture.answering.add("dead");
    assert.ok(await fixture.gate.admitHandshake("dead", () => false));
    await fixture.openHandshake("dead", true);
    assert.deepEqual(await fixture.listHandshakeSeconds("dead", 11), [0, 5, 10]);
  });
}

test("every dial is a handshake in a page whose probes all fail", async () => {
  const fixture = new GateFixture();
  await fixture.openHandshake("other", false);
  assert.equal((await fixture.listHandshakeSeconds("dead", 60)).length, 60);
});

test("every dial of a relay without support for probes is a handshake", async () => {
  const fixture = new GateFixture();
  await fixture.openHandshake("other", true);
  await fixture.openHandshake("dead", false);
  assert.equal((await fixture.listHandshakeSeconds("dead", 60)).length, 60);
});

test("a dial outlasts the timeout of a probe that it shares", async () => {
  const results = [undefined, true];
  const gate = new RedialGate(
    async (url) => url === "other" || results.shift(),
    () => 0,
  );
  gate.recordOpen("other");
  await runPendingTasks();
  gate.recordFailure("frozen", 0);
  assert.deepEqual(await Promise.all([0, 1, 2].map(() => gate.admitHandshake("frozen", () => false))), [true, true, true]);
});

test("thirty sockets of a dead relay cost one failed handshake, and all open after its return", async (context) => {
  let isAlive = true;
  const counts = { opened: 0, failed: 0 };
  class MockWebSocket {
    onopen?: () => void;
    onclose?: () => void;
    constructor() {
      counts[isAlive ? "opened" : "failed"]++;
      queueMicrotask(() => (isAlive ? this.onopen?.() : this.onclose?.()));
    }
    close(): void {}
  }
  Object.assign(globalThis, { WebSocket: MockWebSocket });
  context.mock.method(globalThis, "fetch", async () => ({ ok: isAlive }));
  context.mock.method(performance, "now", () => 0);
  const dialSockets = async (): Promise<Socket[]> => {
    const sockets = Array.from({ length: 30 }, () => new Socket("ws://proxy.invalid/relay"));
    await runPendingTasks();
    return sockets;
  };
  await dialSockets();
  isAlive = false;
  for (const socket of [...(await dialSockets()), ...(await dialSockets())]) assert.equal(await socket.readMessage(), undefined);
  isAlive = true;
  await dialSockets();
  assert.deepEqual(counts, { opened: 60, failed: 1 });
});

test("a proxy that drops HEAD gets one probe at a time, and a handshake within the length of the outage", async () => {
  let now = 0;
  let pendingCount = 0;
  const gate = new RedialGate(
    async (url) => {
      if (url === "other") return true;
      assert.equal(++pendingCount, 1);
      await runPendingTasks();
      pendingCount--;
      now += 5 * second;
      return undefined;
    },
    () => now,
  );
  gate.recordOpen("other");
  await runPendingTasks();
  gate.recordFailure("proxied", 0);
  gate.recordFailure("proxied", (now = 40 * second));
  assert.ok(await Promise.race(Array.from({ length: 30 }, () => gate.admitHandshake("proxied", () => now > 80 * second))));
  assert.equal(now, 80 * second);
  gate.recordOpen("proxied");
  while (pendingCount > 0) await runPendingTasks();
  await runPendingTasks();
  gate.recordFailure("proxied", now);
  assert.equal(gate.needsProbe("proxied"), false);
});
