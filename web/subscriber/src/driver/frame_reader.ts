import { concatenateBytes } from "../wire/bytes.js";
import { type Frame, InvalidFrameError, splitFrame } from "../wire/frame.js";
import type { Socket } from "./socket.js";

/** Splits a socket's data into frames, which may span WebSocket messages. */
export class FrameReader {
  private buffer: Uint8Array = new Uint8Array();

  constructor(private readonly socket: Socket) {}

  /** Resolves to undefined at the connection's end. */
  async readFrame(): Promise<Frame | undefined> {
    for (;;) {
      const frame = splitFrame(this.buffer);
      if (frame) {
        this.buffer = this.buffer.subarray(frame.length);
        return frame;
      }
      const bytes = await this.socket.readMessage();
      if (bytes === undefined) return undefined;
      if (!(bytes instanceof Uint8Array)) throw new InvalidFrameError("WebSocket message is text, expected binary");
      this.buffer = this.buffer.length === 0 ? bytes : concatenateBytes(this.buffer, bytes);
    }
  }
}
