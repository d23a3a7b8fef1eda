// A frame is a 1-byte type, a 3-byte big-endian body length, and the body.

import { create, type DescMessage, fromBinary, type MessageInitShape, type MessageShape, toBinary } from "@bufbuild/protobuf";
import { type Bytes, concatenateBytes, createView, encodeInteger } from "./bytes.js";

/** The WebSocket subprotocol. */
export const protocolName = "streamjury.3";
export const frameHeaderSize = 4;
export const maxBatchSize = 32 << 10;
export const maxPendingRepairs = 64;
const maxBodySize = maxBatchSize + 64;

export enum FrameType {
  None,
  Batch,
  Heartbeat,
  Challenge,
  Subscribe,
  SubscribeAck,
  Status,
  Ping,
  Pong,
  Close,
  Attach,
  Ack,
  Fetch,
  Probe,
  Receipt,
  RunEnd,
  SetMode,
  Renew,
  Repair,
  RepairData,
  RepairEnd,
  Gap,
  Route,
}

/** One whole encoded frame, header included. */
export type Frame = Bytes;

/** A malformed frame, or one that the publisher did not sign. */
export class InvalidFrameError extends Error {
  override readonly name = "InvalidFrameError";
}

export function getFrameType(frame: Frame): FrameType {
  return frame[0] ?? FrameType.None;
}

/** Returns a copy of the first frame of buffer, or undefined when buffer holds only part of one. */
export function splitFrame(buffer: Uint8Array): Frame | undefined {
  if (buffer.length < frameHeaderSize) return undefined;
  const header = createView(buffer).getUint32(0);
  const type = header >>> 24;
  const bodySize = header & 0xffffff;
  if (type === FrameType.None || !(type in FrameType)) throw new InvalidFrameError(`unknown frame type ${type}`);
  if (bodySize > maxBodySize) throw new InvalidFrameError(`frame body has ${bodySize} bytes, limit is ${maxBodySize}`);
  const frameSize = frameHeaderSize + bodySize;
  return buffer.length < frameSize ? undefined : buffer.slice(0, frameSize);
}

export function encodeControl<Schema extends DescMessage>(type: FrameType, schema: Schema, fields: MessageInitShape<Schema>): Frame {
  const body = toBinary(schema, create(schema, fields));
  return concatenateBytes(encodeInteger((type << 24) | body.length, 4), body);
}

export function decodeControl<Schema extends DescMessage>(frame: Frame, schema: Schema): MessageShape<Schema> {
  try {
    return fromBinary(schema, frame.subarray(frameHeaderSize));
  } catch (cause) {
    throw new InvalidFrameError(`malformed ${schema.name} frame`, { cause });
  }
}
