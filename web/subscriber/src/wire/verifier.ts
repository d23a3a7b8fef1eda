import { type Route, RouteSchema } from "../generated/streamjury/v1/stream_pb.js";
import { type Bytes, hashBytes } from "./bytes.js";
import { decodeControl, type Frame, frameHeaderSize, InvalidFrameError } from "./frame.js";
import { ciphertextOffset, decodeFields, decodeHeader, emptyHeader, type Header, streamOffset } from "./header.js";
import { encodeSignedBytes, PublicKey } from "./identity.js";
import { getGeneration } from "./sequence.js";
import type { Stream } from "./ticket.js";

const proofSize = ciphertextOffset + 32;

/** Checks the signed frames of one stream. Each former key is valid for its own generations, and the current one for all later ones. */
export class Verifier {
  private readonly key: PublicKey;
  private readonly formerKeys: { key: PublicKey; lastGeneration: bigint }[];

  constructor(
    private readonly stream: Stream,
    key: Uint8Array,
    formerPublishers: { key: Uint8Array; lastGeneration: bigint }[] = [],
  ) {
    this.key = new PublicKey(key);
    this.formerKeys = formerPublishers.map((former) => ({ key: new PublicKey(former.key), lastGeneration: former.lastGeneration }));
  }

  async verifyFrame(frame: Frame): Promise<Header> {
    return this.verifySignature(decodeHeader(frame), frame, await hashBytes(frame.subarray(ciphertextOffset)));
  }

  /** A head proof is a signed frame with the SHA-256 of the ciphertext instead of the ciphertext. */
  async verifyProof(proof: Uint8Array): Promise<Header> {
    if (proof.length === 0) return emptyHeader;
    if (proof.length !== proofSize) throw new InvalidFrameError(`head proof has ${proof.length} bytes, expected ${proofSize}`);
    const frame = proof.slice();
    return this.verifySignature(decodeFields(frame), frame, frame.subarray(ciphertextOffset));
  }

  /** Returns undefined unless the current key has signed the Route frame. */
  async verifyRoute(frame: Frame): Promise<Route | undefined> {
    const message = frame.subarray(streamOffset);
    const signedBytes = encodeSignedBytes("stream-route.3", this.stream.networkId, this.stream.scope, message);
    if (message.length === 0 || !(await this.key.verifySignature(signedBytes, frame.subarray(frameHeaderSize, streamOffset)))) return undefined;
    const route = decodeControl(frame.subarray(streamOffset - frameHeaderSize), RouteSchema);
    return route.relays.length > 0 ? route : undefined;
  }

  private async verifySignature(header: Header, frame: Frame, digest: Bytes): Promise<Header> {
    const { networkId, id, scope } = this.stream;
    if (header.stream !== id) throw new InvalidFrameError(`frame belongs to stream ${header.stream}, expected ${id}`);
    const signedBytes = encodeSignedBytes("stream-frame.3", networkId, scope, frame.subarray(0, 1), frame.subarray(streamOffset, ciphertextOffset), digest);
    const signature = frame.subarray(frameHeaderSize, streamOffset);
    const former = this.formerKeys.find(({ lastGeneration }) => getGeneration(header.firstSequence) <= lastGeneration);
    if (await (former?.key ?? this.key).verifySignature(signedBytes, signature)) return former ? { ...header, hasReplacedKey: true } : header;
    throw new InvalidFrameError(`invalid publisher signature: stream ${id}, first sequence ${header.firstSequence}`);
  }
}
