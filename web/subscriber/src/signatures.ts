// Ed25519 through WebCrypto, over the byte layouts of internal/identity, internal/ticket and internal/wire.

import type { Receipt, Ticket } from "./generated/streamjury/v1/stream_pb.js";
import { type Bytes, concatenateBytes, decodeSignedFrame, encodeInteger, type Frame, FrameType, ProtocolError, type SignedFrame, splitFrame } from "./wire.js";

const algorithm = "Ed25519";

function encodeSignedBytes(domain: string, networkId: Uint8Array, ...payload: Uint8Array[]): Bytes {
  return concatenateBytes(new TextEncoder().encode(`streamjury/v1/${domain}\0`), networkId, ...payload);
}

/** The key of one subscription. Its private half cannot be exported. */
export class SubscriberKey {
  private constructor(
    readonly publicKey: Bytes,
    private readonly privateKey: CryptoKey,
  ) {}

  static async generate(): Promise<SubscriberKey> {
    if (!globalThis.crypto?.subtle) {
      throw new Error("WebCrypto is unavailable: serve the page over HTTPS or from localhost");
    }
    const pair = await crypto.subtle.generateKey(algorithm, false, ["sign", "verify"]);
    return new SubscriberKey(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey)), pair.privateKey);
  }

  signProof(networkId: Uint8Array, relayKey: Uint8Array, binding: Uint8Array): Promise<Bytes> {
    return this.signBytes(encodeSignedBytes("ticket-proof", networkId, relayKey, binding));
  }

  signRelease(networkId: Uint8Array, ticket: Ticket): Promise<Bytes> {
    return this.signBytes(encodeSignedBytes("ticket-release", networkId, ticket.signature));
  }

  signReceipt(networkId: Uint8Array, ticket: Ticket, receipt: Receipt): Promise<Bytes> {
    const payload = [
      encodeInteger(ticket.streamId, 4),
      encodeInteger(ticket.slot, 8),
      encodeInteger(ticket.expiresAtMs, 8),
      ticket.subscriberKey,
      encodeInteger(receipt.relayId, 4),
      encodeInteger(receipt.receivedCount, 4),
      encodeInteger(receipt.missedCount, 4),
      encodeInteger(receipt.head, 8),
      encodeInteger(receipt.signedAtMs, 8),
      encodeInteger(receipt.subscriptionAgeMs, 8),
      encodeInteger(Number(receipt.unavailable), 1),
      receipt.nonce,
    ];
    return this.signBytes(encodeSignedBytes("receipt", networkId, ...payload));
  }

  private async signBytes(signedBytes: Bytes): Promise<Bytes> {
    return new Uint8Array(await crypto.subtle.sign(algorithm, this.privateKey, signedBytes));
  }
}

/** The content of SubscribeAck.headProof. Every message published later has a higher sequence number. */
export interface ProvenHead {
  sequence: bigint;
  isMessage: boolean;
}

/** Authenticates the Message and Checkpoint frames of one stream. */
export class FrameVerifier {
  private constructor(
    private readonly networkId: Uint8Array,
    private readonly streamId: number,
    private readonly publisherKey: CryptoKey,
  ) {}

  static async create(networkId: Uint8Array, streamId: number, publisherKey: Uint8Array): Promise<FrameVerifier> {
    return new FrameVerifier(networkId, streamId, await crypto.subtle.importKey("raw", publisherKey.slice(), algorithm, false, ["verify"]));
  }

  async verifyFrame(frame: Frame): Promise<SignedFrame> {
    const decoded = decodeSignedFrame(frame);
    await this.verifySignature(frame.type, decoded, new Uint8Array(await crypto.subtle.digest("SHA-256", decoded.payload)));
    return decoded;
  }

  /** A proof is a frame with its payload's digest in place of the payload. An empty one proves sequence 0. */
  async verifyHeadProof(proof: Uint8Array): Promise<ProvenHead> {
    if (proof.length === 0) {
      return { sequence: 0n, isMessage: false };
    }
    const frame = splitFrame(proof.slice())?.frame;
    if (frame?.type !== FrameType.Message && frame?.type !== FrameType.Checkpoint) {
      throw new ProtocolError(`head proof of ${proof.length} bytes is not a message or checkpoint`);
    }
    const decoded = decodeSignedFrame(frame);
    await this.verifySignature(frame.type, decoded, decoded.payload);
    return { sequence: decoded.sequence, isMessage: frame.type === FrameType.Message };
  }

  private async verifySignature(type: FrameType, decoded: SignedFrame, payloadDigest: Bytes): Promise<void> {
    const domain = type === FrameType.Checkpoint ? "stream-checkpoint" : "message";
    const signedBytes = encodeSignedBytes(domain, this.networkId, decoded.encodedFields, payloadDigest);
    if (decoded.streamId !== this.streamId || !(await crypto.subtle.verify(algorithm, this.publisherKey, decoded.signature, signedBytes))) {
      throw new ProtocolError(`sequence ${decoded.sequence} is not signed by the publisher of stream ${this.streamId}`);
    }
  }
}
