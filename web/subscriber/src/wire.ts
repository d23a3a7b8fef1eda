// The frames of the data path; internal/wire in the Go module defines them.

import { create, type DescMessage, type MessageInitShape, toBinary } from "@bufbuild/protobuf";

export type Bytes = Uint8Array<ArrayBuffer>;

export const protocolName = "streamjury.1";

export enum FrameType {
  Message = 1,
  Checkpoint = 2,
  Challenge = 3,
  Subscribe = 4,
  SubscribeAck = 5,
  Status = 6,
  Ping = 7,
  Pong = 8,
  Close = 9,
  Probe = 13,
  Receipt = 14,
}

export interface Frame {
  type: FrameType;
  body: Bytes;
}

/** The content of a Message or Checkpoint frame. */
export interface SignedFrame {
  signature: Bytes;
  /** The encoding of the four following fields. */
  encodedFields: Bytes;
  streamId: number;
  sequence: bigint;
  previous: bigint;
  publishedAtMicros: bigint;
  payload: Bytes;
}

/** Something that no correct relay sends. */
export class ProtocolError extends Error {}

const headerSize = 4;
const signatureSize = 64;
const messageOverhead = signatureSize + 4 + 8 + 8 + 8;
const maxBodySize = messageOverhead + 16 * 1024;

export function concatenateBytes(...parts: Uint8Array[]): Bytes {
  const joined = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    joined.set(part, offset);
    offset += part.length;
  }
  return joined;
}

/** Returns the big-endian, two's complement encoding of value. */
export function encodeInteger(value: number | bigint, byteCount: 1 | 4 | 8): Bytes {
  const view = new DataView(new ArrayBuffer(8));
  view.setBigUint64(0, BigInt(value));
  return new Uint8Array(view.buffer, 8 - byteCount);
}

export function encodeControl<Schema extends DescMessage>(type: FrameType, schema: Schema, fields: MessageInitShape<Schema>): Bytes {
  const body = toBinary(schema, create(schema, fields));
  return concatenateBytes(encodeInteger((type << 24) | body.length, 4), body);
}

/** Returns the first frame of buffer and the bytes after it, or undefined when buffer holds only part of one. */
export function splitFrame(buffer: Bytes): { frame: Frame; remainder: Bytes } | undefined {
  if (buffer.length < headerSize) {
    return undefined;
  }
  const header = new DataView(buffer.buffer, buffer.byteOffset).getUint32(0);
  const bodySize = header & 0xffffff;
  if (bodySize > maxBodySize) {
    throw new ProtocolError(`frame body has ${bodySize} bytes, limit is ${maxBodySize}`);
  }
  const end = headerSize + bodySize;
  if (buffer.length < end) {
    return undefined;
  }
  return { frame: { type: header >>> 24, body: buffer.subarray(headerSize, end) }, remainder: buffer.subarray(end) };
}

/** Decodes a Message or Checkpoint frame without verifying it. */
export function decodeSignedFrame({ type, body }: Frame): SignedFrame {
  if (body.length < messageOverhead) {
    throw new ProtocolError(`frame of type ${type} has ${body.length} bytes, expected at least ${messageOverhead}`);
  }
  const fields = new DataView(body.buffer, body.byteOffset + signatureSize);
  return {
    signature: body.subarray(0, signatureSize),
    encodedFields: body.subarray(signatureSize, messageOverhead),
    streamId: fields.getUint32(0),
    sequence: fields.getBigUint64(4),
    previous: fields.getBigUint64(12),
    publishedAtMicros: fields.getBigInt64(20),
    payload: body.slice(messageOverhead),
  };
}
