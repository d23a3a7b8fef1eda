import assert from "node:assert/strict";
import { test } from "node:test";
import { platform } from "../src/driver/platform.js";
import { Socket } from "../src/driver/socket.js";

const messageCount = 1000;

/** Has the flow control of the package ws, and a relay with a backlog of 16 MB. */
class BackloggedWebSocket {
  isPaused = false;
  onmessage: ((event: { data: ArrayBuffer }) => void) | undefined;
  private isClosed = false;
  private sentCount = 0;

  constructor() {
    this.resume();
  }

  pause(): void {
    this.isPaused = true;
  }

  resume(): void {
    this.isPaused = false;
    queueMicrotask(() => {
      while (!this.isPaused && !this.isClosed && this.sentCount++ < messageCount) this.onmessage?.({ data: new ArrayBuffer(16_000) });
    });
  }

  close(): void {
    this.isClosed = true;
  }
}

test("in Node a slow reader leaves its backlog at the relay", async () => {
  Object.assign(platform, { isBrowser: false, WebSocket: BackloggedWebSocket });
  const socket = new Socket("ws://relay");
  for (let index = 0; index < messageCount; index++) assert.ok(await socket.readMessage(), `the connection ended after ${index} messages`);
  socket.close();
});
