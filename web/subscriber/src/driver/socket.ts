import type { Bytes } from "../wire/bytes.js";
import { protocolName } from "../wire/frame.js";
import { Condition } from "./condition.js";
import { convertToError } from "./errors.js";
import { getHandshakeQueue, type Handshake, type HandshakeQueue } from "./handshake_queue.js";

/** A WebSocket has no backpressure. Past this backlog it closes, and the subscription later resumes where it stopped. */
const maxUnreadBytes = 4 << 20;
/** Approximates the memory of a queued message beyond its data. */
const messageOverhead = 128;

/** A connection to a relay. WebSocketStream would add backpressure, but it crashes Chromium's renderer when relays restart. */
export class Socket implements Handshake {
  private socket: WebSocket | undefined;
  private readonly handshakes: HandshakeQueue;
  private readonly messages: { data: unknown; size: number }[] = [];
  private unreadByteCount = 0;
  private isClosed = false;
  /** Why the browser refused the URL. */
  private error: Error | undefined;
  private readonly changed = new Condition();

  constructor(readonly url: string) {
    this.handshakes = getHandshakeQueue(url);
    this.handshakes.addHandshake(this);
  }

  startHandshake(): void {
    let socket: WebSocket;
    try {
      socket = this.socket = new WebSocket(this.url, protocolName);
    } catch (error) {
      this.error = convertToError(error);
      return this.close();
    }
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.handshakes.removeHandshake(this, true);
    socket.onclose = () => {
      this.handshakes.removeHandshake(this, false, true);
      this.close();
    };
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer | string>) => {
      const size = messageOverhead + (typeof data === "string" ? data.length : data.byteLength);
      this.messages.push({ data, size });
      this.unreadByteCount += size;
      if (this.unreadByteCount > maxUnreadBytes) this.close();
      this.changed.notifyAll();
    };
  }

  abortHandshake(): void {
    if (!this.socket) return;
    this.socket.onopen = this.socket.onclose = this.socket.onmessage = null;
    this.socket.close();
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
    return message?.data;
  }

  /** Requires that a message has been read. */
  sendBytes(bytes: Bytes): void {
    if (this.socket?.readyState === WebSocket.OPEN) this.socket.send(bytes);
  }

  close(): void {
    this.isClosed = true;
    this.socket?.close();
    this.handshakes.removeHandshake(this, false);
    this.changed.notifyAll();
  }
}
