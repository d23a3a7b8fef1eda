import { primitives } from "./primitives.js";

export type Bytes = Uint8Array<ArrayBuffer>;

const textEncoder = new TextEncoder();

export function concatenateBytes(...parts: Uint8Array[]): Bytes {
  const joined = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    joined.set(part, offset);
    offset += part.length;
  }
  return joined;
}

export function areBytesEqual(first: Uint8Array, second: Uint8Array): boolean {
  return first.length === second.length && first.every((byte, index) => byte === second[index]);
}

export function createView(bytes: Uint8Array): DataView {
  return new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
}

/** Returns value in big-endian order. */
export function encodeInteger(value: number | bigint, size: 1 | 2 | 4 | 8): Bytes {
  const encoded = new Uint8Array(8);
  createView(encoded).setBigUint64(0, BigInt(value));
  return encoded.subarray(8 - size);
}

export function encodeText(text: string): Bytes {
  return textEncoder.encode(text);
}

export function hashBytes(bytes: Bytes): Promise<Bytes> {
  return primitives.hashBytes(bytes);
}
