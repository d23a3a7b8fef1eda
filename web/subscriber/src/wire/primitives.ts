import type { Bytes } from "./bytes.js";

export type Verify = (signedBytes: Bytes, signature: Uint8Array) => Promise<boolean>;
export type Sign = (signedBytes: Bytes) => Promise<Bytes>;
export type Decrypt = (iv: Bytes, ciphertext: Bytes) => Promise<Bytes>;

/** SHA-256, Ed25519, and AES-256-GCM under an HKDF-SHA-256 key. The entry point for Node replaces these, which use WebCrypto. */
export const primitives = {
  async hashBytes(bytes: Bytes): Promise<Bytes> {
    return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  },

  async importPublicKey(encoded: Uint8Array): Promise<Verify> {
    const key = await crypto.subtle.importKey("raw", encoded.slice(), "Ed25519", false, ["verify"]);
    return (signedBytes, signature) => crypto.subtle.verify("Ed25519", key, signature.slice(), signedBytes);
  },

  /** The private key cannot be exported. */
  async generateKeyPair(): Promise<{ publicKey: Uint8Array; sign: Sign }> {
    if (!globalThis.crypto?.subtle) throw new Error("WebCrypto is unavailable: serve the page over HTTPS or from localhost");
    const pair = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
    return {
      publicKey: new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey)),
      sign: async (signedBytes) => new Uint8Array(await crypto.subtle.sign("Ed25519", pair.privateKey, signedBytes)),
    };
  },

  async deriveCipher(secret: Bytes, info: Bytes): Promise<Decrypt> {
    const imported = await crypto.subtle.importKey("raw", secret, "HKDF", false, ["deriveKey"]);
    const derivation = { name: "HKDF", hash: "SHA-256", salt: new Uint8Array(), info };
    const key = await crypto.subtle.deriveKey(derivation, imported, { name: "AES-GCM", length: 256 }, false, ["decrypt"]);
    return async (iv, ciphertext) => new Uint8Array(await crypto.subtle.decrypt({ name: "AES-GCM", iv }, key, ciphertext));
  },
};
