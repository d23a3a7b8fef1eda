import type { Bytes } from "../wire/bytes.js";
import { protocolName } from "../wire/frame.js";
import { Condition } from "./condition.js";

/** A WebSocket has no backpressure. Past this backlog it closes, and the subscription later resumes where it stopped. */
const maxUnreadBytes = 4 << 20;
/** Approximates the memory of a queued message beyond its data. */
const messageOverhead = 128;

/** A connection to a relay. */
export interface Socket {
  /** Resolves to the data of the next message, or to undefined at the connection's end. */
  readMessage(): Promise<unknown>;
  /** Requires that a message has been read. */
  sendBytes(bytes: Bytes): void;
  readonly unsentByteCount: number;
  close(): void;
}

interface WebSocketStream {
  opened: Promise<ReadableWritablePair<unknown, Bytes>>;
  close(): void;
}

declare const WebSocketStream: undefined | (new (url: string, options: { protocols: string[] }) => WebSocketStream);

/** Prefers WebSocketStream, with which a slow reader slows the publisher's bursts instead of falling out of the relay's history. */
export function openSocket(url: string): Socket {
  if (typeof WebSocketStream === "undefined") return new BufferedSocket(new WebSocket(url, protocolName));
  return new StreamSocket(new WebSocketStream(url, { protocols: [protocolName] }));
}

class StreamSocket implements Socket {
  unsentByteCount = 0;
  private reader: ReadableStreamDefaultReader<unknown> | undefined;
  private writer: WritableStreamDefaultWriter<Bytes> | undefined;

  constructor(private readonly socket: WebSocketStream) {}

  async readMessage(): Promise<unknown> {
    try {
      if (!this.reader) {
        const { readable, writable } = await this.socket.opened;
        this.reader = readable.getReader();
        this.writer = writable.getWriter();
      }
      return (await this.reader.read()).value;
    } catch {
      return undefined; // A browser tells a script no reason.
    }
  }

  sendBytes(bytes: Bytes): void {
    this.unsentByteCount += bytes.length;
    const countSent = () => (this.unsentByteCount -= bytes.length);
    this.writer?.write(bytes).then(countSent, countSent); // readMessage reports the failure.
  }

  close(): void {
    this.socket.close();
  }
}

class BufferedSocket implements Socket {
  private readonly messages: { data: unknown; size: number }[] = [];
  private unreadByteCount = 0;
  private isClosed = false;
  private readonly changed = new Condition();

  constructor(private readonly socket: WebSocket) {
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

  async readMessage(): Promise<unknown> {
    while (this.messages.length === 0 && !this.isClosed) await this.changed.wait();
    const message = this.messages.shift();
    this.unreadByteCount -= message?.size ?? 0;
    return message?.data;
  }

  sendBytes(bytes: Bytes): void {
    if (this.socket.readyState === WebSocket.OPEN) this.socket.send(bytes);
  }

  close(): void {
    this.isClosed = true;
    this.socket.close();
    this.changed.notifyAll();
  }
}
