// Ed25519, with the domain separation of internal/protocol/identity.

import { type Bytes, concatenateBytes, encodeText } from "./bytes.js";
import { primitives, type Sign, type Verify } from "./primitives.js";

export const publicKeySize = 32;

export function encodeSignedBytes(domain: string, networkId: Uint8Array, ...payload: Uint8Array[]): Bytes {
  return concatenateBytes(encodeText(`streamjury/v1/${domain}\0`), networkId, ...payload);
}

/** A sponsor's few keys sign the grants and frames of all its streams. */
const importedKeys = new Map<string, Promise<Verify | undefined>>();
const maxImportedKeys = 256;

/** An absent or malformed key verifies no signature. */
export class PublicKey {
  private readonly imported: Promise<Verify | undefined>;

  constructor(encoded: Uint8Array) {
    const name = encoded.length === publicKeySize ? encoded.join() : "";
    if (importedKeys.size >= maxImportedKeys) importedKeys.clear();
    this.imported = importedKeys.get(name) ?? primitives.importPublicKey(encoded).catch(() => undefined);
    importedKeys.set(name, this.imported);
  }

  async verifySignature(signedBytes: Bytes, signature: Uint8Array): Promise<boolean> {
    const verify = await this.imported;
    return verify !== undefined && verify(signedBytes, signature);
  }
}

/** The key pair of one subscription. */
export class SubscriberKey {
  constructor(
    readonly publicKey: Uint8Array,
    readonly signBytes: Sign,
  ) {}

  static async generate(): Promise<SubscriberKey> {
    const { publicKey, sign } = await primitives.generateKeyPair();
    return new SubscriberKey(publicKey, sign);
  }
}
