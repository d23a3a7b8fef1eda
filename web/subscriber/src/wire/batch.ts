// A batch's plaintext is, for each message: subject length (1) | payload length (2) | subject | payload. The top bit of
// the payload length marks a retained message, whose payload is followed by an origin size (1) and, in a repeat, the origin:
// the original's sequence number (8) and publish time (8).
// It is encrypted with AES-256-GCM under a key of the run, with the batch number as the nonce.

import { type Bytes, concatenateBytes, createView, encodeInteger, encodeText } from "./bytes.js";
import { type Frame, InvalidFrameError } from "./frame.js";
import { ciphertextOffset, type Header, isSameRun, messageOverhead } from "./header.js";
import { type Decrypt, primitives } from "./primitives.js";
import { getGeneration, type Sequence } from "./sequence.js";

const maxPayloadSize = 16 << 10;
const retainedFlag = 1 << 15;
const originSize = 16;
const cipherLabel = "streamjury/v2/run-key";
const subjectDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

export interface BatchMessage {
  sequence: Sequence;
  /** Empty when the message has none. */
  subject: string;
  /** The payloads of one batch share an ArrayBuffer. */
  payload: Bytes;
  /** The message is the last value of subject. With an empty payload it removes that value. */
  isRetained: boolean;
  /** Set if the message repeats a last value. */
  origin: { sequence: Sequence; publishedAtMicros: number } | undefined;
}

/** Decrypts the batches of one payload key. */
export class Decrypter {
  private lastRun: { header: Header; decrypt: Promise<Decrypt> } | undefined;

  constructor(private readonly payloadKey: Bytes) {}

  /** Every subscriber has the payload key, so only a Verifier shows that the publisher sent frame. */
  async decryptBatch(header: Header, frame: Frame): Promise<BatchMessage[]> {
    if (!this.lastRun || !isSameRun(this.lastRun.header, header)) this.lastRun = { header, decrypt: this.deriveCipher(header) };
    const iv = concatenateBytes(new Uint8Array(8), encodeInteger(header.batchNumber, 4));
    const plaintext = await (await this.lastRun.decrypt)(iv, frame.subarray(ciphertextOffset)).catch((cause) => {
      throw new Error(`payload key ${header.keyId} does not decrypt the batch at sequence ${header.firstSequence}`, { cause });
    });
    return decodeMessages(header, plaintext);
  }

  private deriveCipher(header: Header): Promise<Decrypt> {
    const info = concatenateBytes(encodeText(cipherLabel), encodeInteger(getGeneration(header.firstSequence), 8), encodeInteger(header.runId, 8));
    return primitives.deriveCipher(this.payloadKey, info);
  }
}

function decodeMessages(header: Header, plaintext: Bytes): BatchMessage[] {
  const view = createView(plaintext);
  const messages: BatchMessage[] = [];
  let offset = 0;
  for (let sequence = header.firstSequence; offset + messageOverhead <= plaintext.length; sequence++) {
    const payloadOffset = offset + messageOverhead + view.getUint8(offset);
    const length = view.getUint16(offset + 1);
    const [isRetained, payloadEnd] = [length >= retainedFlag, payloadOffset + (length % retainedFlag)];
    const isRepeat = isRetained && plaintext[payloadEnd] !== 0;
    const end = payloadEnd + (isRetained ? 1 : 0) + (isRepeat ? originSize : 0);
    if (end > plaintext.length || payloadEnd - payloadOffset > maxPayloadSize || (isRepeat && plaintext[payloadEnd] !== originSize)) break;
    const subject = subjectDecoder.decode(plaintext.subarray(offset + messageOverhead, payloadOffset));
    const origin = isRepeat ? { sequence: view.getBigUint64(end - originSize), publishedAtMicros: Number(view.getBigInt64(end - 8)) } : undefined;
    messages.push({ sequence, subject, payload: plaintext.subarray(payloadOffset, payloadEnd), isRetained, origin });
    offset = end;
  }
  if (offset < plaintext.length || messages.length !== header.messageCount) {
    throw new InvalidFrameError(`plaintext has ${messages.length} messages and ${plaintext.length - offset} more bytes, expected ${header.messageCount} messages`);
  }
  return messages;
}
