import type { Bytes } from "../wire/bytes.js";
import { protocolName } from "../wire/frame.js";
import { Condition } from "./condition.js";

/** A WebSocket has no backpressure. Past this backlog it closes, and the subscription later resumes where it stopped. */
const maxUnreadBytes = 4 << 20;
/** Approximates the memory of a queued message beyond its data. */
const messageOverhead = 128;

/** A connection to a relay. WebSocketStream would add backpressure, but it crashes Chromium's renderer when relays restart. */
export class Socket {
  private readonly socket: WebSocket;
  private readonly messages: { data: unknown; size: number }[] = [];
  private unreadByteCount = 0;
  private isClosed = false;
  private readonly changed = new Condition();

  constructor(url: string) {
    const socket = (this.socket = new WebSocket(url, protocolName));
    socket.binaryType = "arraybuffer";
    socket.onclose = () => this.close();
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer | string>) => {
      const size = messageOverhead + (typeof data === "string" ? data.length : data.byteLength);
      this.messages.push({ data, size });
      this.unreadByteCount += size;
      if (this.unreadByteCount > maxUnreadBytes) this.close();
      this.changed.notifyAll();
    };
  }

  get unsentByteCount(): number {
    return this.socket.bufferedAmount;
  }

  /** Resolves to the data of the next message, or to undefined at the connection's end. */
  async readMessage(): Promise<unknown> {
    while (this.messages.length === 0 && !this.isClosed) await this.changed.wait();
    const message = this.messages.shift();
    this.unreadByteCount -= message?.size ?? 0;
    return message?.data;
  }

  /** Requires that a message has been read. */
  sendBytes(bytes: Bytes): void {
    if (this.socket.readyState === WebSocket.OPEN) this.socket.send(bytes);
  }

  close(): void {
    this.isClosed = true;
    this.socket.close();
    this.changed.notifyAll();
  }
}
