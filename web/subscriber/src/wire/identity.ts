// Ed25519 through WebCrypto, with the domain separation of internal/protocol/identity.

import { type Bytes, concatenateBytes, encodeText } from "./bytes.js";

const algorithm = "Ed25519";
export const publicKeySize = 32;

export function encodeSignedBytes(domain: string, networkId: Uint8Array, ...payload: Uint8Array[]): Bytes {
  return concatenateBytes(encodeText(`streamjury/v1/${domain}\0`), networkId, ...payload);
}

/** An absent or malformed key verifies no signature. */
export class PublicKey {
  private readonly imported: Promise<CryptoKey | undefined>;

  constructor(encoded: Uint8Array) {
    this.imported = crypto.subtle.importKey("raw", encoded.slice(), algorithm, false, ["verify"]).catch(() => undefined);
  }

  async verifySignature(signedBytes: Bytes, signature: Uint8Array): Promise<boolean> {
    const key = await this.imported;
    return key !== undefined && crypto.subtle.verify(algorithm, key, signature.slice(), signedBytes);
  }
}

/** The key pair of one subscription. */
export class SubscriberKey {
  constructor(
    readonly publicKey: Uint8Array,
    private readonly privateKey: CryptoKey,
  ) {}

  /** The private key cannot be exported. */
  static async generate(): Promise<SubscriberKey> {
    if (!globalThis.crypto?.subtle) throw new Error("WebCrypto is unavailable: serve the page over HTTPS or from localhost");
    const pair = await crypto.subtle.generateKey(algorithm, false, ["sign", "verify"]);
    return new SubscriberKey(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey)), pair.privateKey);
  }

  async signBytes(signedBytes: Bytes): Promise<Bytes> {
    return new Uint8Array(await crypto.subtle.sign(algorithm, this.privateKey, signedBytes));
  }
}
