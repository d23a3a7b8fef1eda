import type { Time } from "../time.js";
import type { Bytes } from "../wire/bytes.js";
import { protocolName } from "../wire/frame.js";
import { getTime } from "./clock.js";
import { Condition } from "./condition.js";
import { convertToError } from "./errors.js";
import { getHandshakeQueue, type Handshake, type HandshakeQueue } from "./handshake_queue.js";
import { RedialGate } from "./redial_gate.js";
import { closeWebSocket, openWebSocket } from "./socket_budget.js";

/** A browser's WebSocket has no backpressure. Past this backlog it closes, and the subscription later resumes where it stopped. */
const maxUnreadBytes = 4 << 20;
/** In Node the socket is not read above this backlog, so that the relay sees the reader's rate and slows the publisher. */
const pauseUnreadBytes = 256 << 10;
/** Approximates the memory of a queued message beyond its data. */
const messageOverhead = 128;

/** What the package ws adds to the standard class. */
type PausableWebSocket = WebSocket & { pause?(): void; resume?(): void; isPaused?: boolean };

const redialGate = new RedialGate();

/** A connection to a relay. WebSocketStream would add backpressure, but it crashes Chromium's renderer when relays restart. */
export class Socket implements Handshake {
  private socket: PausableWebSocket | undefined;
  private readonly handshakes: HandshakeQueue;
  private readonly messages: { data: unknown; size: number }[] = [];
  private unreadByteCount = 0;
  private isClosed = false;
  private isQueued = false;
  /** Undefined unless a handshake is pending. */
  private handshakeStartedAt: Time | undefined;
  /** redialGate has admitted the next handshake although the URL is down. */
  private isUnprobed = false;
  /** Why the browser refused the URL. */
  private error: Error | undefined;
  private readonly changed = new Condition();

  /** handleProgress takes the argument of each recordProgress, and false last. */
  constructor(
    readonly url: string,
    private readonly handleProgress: (isQueued: boolean) => void = () => {},
  ) {
    this.handshakes = getHandshakeQueue(url);
    void this.queueHandshake();
  }

  private async queueHandshake(): Promise<void> {
    if (redialGate.needsProbe(this.url) && !(await redialGate.admitHandshake(this.url, () => this.isClosed))) this.close();
    this.isUnprobed = redialGate.needsProbe(this.url);
    if (!this.isClosed) this.handshakes.addHandshake(this);
  }

  startHandshake(): void {
    if (redialGate.needsProbe(this.url) && !this.isUnprobed) {
      // A handshake with the URL has failed during the wait in the queue.
      this.handshakes.removeHandshake(this, false);
      return void this.queueHandshake();
    }
    let socket: PausableWebSocket;
    try {
      socket = this.socket = openWebSocket(this.url, protocolName);
    } catch (error) {
      this.error = convertToError(error);
      return this.close();
    }
    socket.binaryType = "arraybuffer";
    this.handshakeStartedAt = getTime();
    socket.onopen = () => {
      this.handshakeStartedAt = undefined;
      if (this.isQueued) this.recordProgress(false);
      redialGate.recordOpen(this.url);
      this.handshakes.removeHandshake(this, true);
    };
    socket.onclose = () => {
      this.failPendingHandshake();
      this.handshakes.removeHandshake(this, false, true);
      this.close();
    };
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer | string>) => {
      // An iframe's ArrayBuffer is no instance of the page's class.
      const content = typeof data === "string" ? data : new Uint8Array(data);
      const size = messageOverhead + content.length;
      this.messages.push({ data: content, size });
      this.unreadByteCount += size;
      if (this.unreadByteCount > maxUnreadBytes) this.close();
      else if (this.unreadByteCount > pauseUnreadBytes && !this.isClosed) socket.pause?.();
      this.changed.notifyAll();
    };
  }

  recordProgress(isQueued: boolean): void {
    this.handleProgress((this.isQueued = isQueued));
  }

  abortHandshake(): void {
    if (!this.socket) return;
    this.socket.onopen = this.socket.onclose = this.socket.onmessage = null;
    this.socket.close();
    this.failPendingHandshake();
  }

  private failPendingHandshake(): void {
    if (this.handshakeStartedAt !== undefined) redialGate.recordFailure(this.url, this.handshakeStartedAt);
    this.handshakeStartedAt = undefined;
    this.isUnprobed = false;
  }

  get unsentByteCount(): number {
    return this.socket?.bufferedAmount ?? 0;
  }

  /** Resolves to the data of the next message, or to undefined at the connection's end. */
  async readMessage(): Promise<unknown> {
    while (this.messages.length === 0 && !this.isClosed) await this.changed.wait();
    if (this.error) throw this.error;
    const message = this.messages.shift();
    this.unreadByteCount -= message?.size ?? 0;
    if (this.socket?.isPaused && this.unreadByteCount <= pauseUnreadBytes) this.socket.resume?.();
    return message?.data;
  }

  /** Requires that a message has been read. */
  sendBytes(bytes: Bytes): void {
    if (this.socket && this.socket.readyState === this.socket.OPEN) this.socket.send(bytes);
  }

  close(): void {
    this.isClosed = true;
    if (this.socket?.isPaused) this.socket.resume?.(); // The relay's answer to the close follows the backlog.
    if (this.socket) closeWebSocket(this.socket);
    this.failPendingHandshake();
    this.handshakes.removeHandshake(this, false);
    this.changed.notifyAll();
  }
}
