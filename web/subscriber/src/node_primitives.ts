/// <reference types="node" />

// Node runs each WebCrypto call on another thread, which takes longer than the call. See journal/node-client-cost.md.

import { createDecipheriv, createHash, createPublicKey, generateKeyPairSync, hkdfSync, sign, verify } from "node:crypto";
import type { primitives } from "./wire/primitives.js";

const tagSize = 16;

export const nodePrimitives: typeof primitives = {
  hashBytes: async (bytes) => new Uint8Array(createHash("sha256").update(bytes).digest()),

  async importPublicKey(encoded) {
    const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: Buffer.from(encoded).toString("base64url") } });
    return async (signedBytes, signature) => verify(null, signedBytes, key, signature);
  },

  async generateKeyPair() {
    const { publicKey, privateKey } = generateKeyPairSync("ed25519");
    return {
      publicKey: new Uint8Array(Buffer.from(publicKey.export({ format: "jwk" }).x!, "base64url")),
      sign: async (signedBytes) => new Uint8Array(sign(null, signedBytes, privateKey)),
    };
  },

  async deriveCipher(secret, info) {
    const key = new Uint8Array(hkdfSync("sha256", secret, new Uint8Array(), info, 32));
    return async (iv, ciphertext) => {
      const cipher = createDecipheriv("aes-256-gcm", key, iv, { authTagLength: tagSize }).setAuthTag(ciphertext.subarray(-tagSize));
      const plaintext = new Uint8Array(cipher.update(ciphertext.subarray(0, -tagSize)));
      cipher.final();
      return plaintext;
    };
  },
};
