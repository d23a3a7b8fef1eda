import { type Bytes, concatenateBytes, encodeInteger, hashBytes } from "./bytes.js";
import { type Frame, frameHeaderSize, InvalidFrameError } from "./frame.js";
import { ciphertextOffset, decodeFields, decodeHeader, emptyHeader, type Header, streamOffset } from "./header.js";
import { encodeSignedBytes, PublicKey } from "./identity.js";
import { generationLimit, getGeneration, getLower } from "./sequence.js";
import type { Stream } from "./ticket.js";

const proofSize = ciphertextOffset + 32;

/** Returns the head proof of a signed frame. */
export async function createHeadProof(frame: Frame): Promise<Bytes> {
  const bodySize = encodeInteger(proofSize - frameHeaderSize, 4).subarray(1);
  return concatenateBytes(frame.subarray(0, 1), bodySize, frame.subarray(frameHeaderSize, ciphertextOffset), await hashBytes(frame.subarray(ciphertextOffset)));
}

/** Checks the signed frames of one stream. The previous key is valid only in generations below all that the current key has signed. */
export class Verifier {
  private readonly key: PublicKey;
  private readonly previousKey: PublicKey;
  private firstGeneration = generationLimit;

  constructor(
    private readonly stream: Stream,
    key: Uint8Array,
    previousKey: Uint8Array,
    private readonly earlierKeys: Uint8Array[] = [],
  ) {
    this.key = new PublicKey(key);
    this.previousKey = new PublicKey(previousKey);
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

  /** Also accepts the earlier keys, whose proofs can cause a possible gap and never move a head. Returns emptyHeader for an invalid proof. */
  async verifyBranch(proof: Uint8Array): Promise<Header> {
    const header = await this.verifyProof(proof).catch(() => undefined);
    if (header) return header;
    for (const key of this.earlierKeys) {
      const earlier = await new Verifier(this.stream, key, new Uint8Array()).verifyProof(proof).catch(() => undefined);
      if (earlier) return { ...earlier, hasReplacedKey: true };
    }
    return emptyHeader;
  }

  private async verifySignature(header: Header, frame: Frame, digest: Bytes): Promise<Header> {
    const { networkId, id, scope } = this.stream;
    if (header.stream !== id) throw new InvalidFrameError(`frame belongs to stream ${header.stream}, expected ${id}`);
    const signedBytes = encodeSignedBytes("stream-frame", networkId, scope, frame.subarray(0, 1), frame.subarray(streamOffset, ciphertextOffset), digest);
    const signature = frame.subarray(frameHeaderSize, streamOffset);
    const generation = getGeneration(header.firstSequence);
    if (await this.key.verifySignature(signedBytes, signature)) {
      this.firstGeneration = getLower(this.firstGeneration, generation);
      return header;
    }
    if ((await this.previousKey.verifySignature(signedBytes, signature)) && generation < this.firstGeneration) return { ...header, hasReplacedKey: true };
    throw new InvalidFrameError(`invalid publisher signature: stream ${id}, first sequence ${header.firstSequence}`);
  }
}
