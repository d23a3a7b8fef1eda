import assert from "node:assert/strict";
import { createCipheriv, hkdfSync } from "node:crypto";
import { test } from "node:test";
import { nodePrimitives } from "../src/node_primitives.js";
import { concatenateBytes, encodeText } from "../src/wire/bytes.js";
import { primitives } from "../src/wire/primitives.js";

const [message, otherMessage] = [encodeText("message"), encodeText("other")];

test("Node's primitives and WebCrypto accept each other's signatures, and no others", async () => {
  assert.deepEqual(await nodePrimitives.hashBytes(message), await primitives.hashBytes(message));
  for (const [signer, verifier] of [[primitives, nodePrimitives], [nodePrimitives, primitives]] as const) {
    const { publicKey, sign } = await signer.generateKeyPair();
    const [verify, signature] = [await verifier.importPublicKey(publicKey), await sign(message)];
    assert.deepEqual([await verify(message, signature), await verify(otherMessage, signature), await verify(message, signature.subarray(1))], [true, false, false]);
    await assert.rejects(verifier.importPublicKey(publicKey.subarray(1)));
  }
});

test("both decrypt a ciphertext, and refuse an altered one", async () => {
  const [secret, iv] = [new Uint8Array(32).fill(1), new Uint8Array(12)];
  const cipher = createCipheriv("aes-256-gcm", new Uint8Array(hkdfSync("sha256", secret, "", otherMessage, 32)), iv);
  const ciphertext = concatenateBytes(cipher.update(message), cipher.final(), cipher.getAuthTag());
  for (const { deriveCipher } of [primitives, nodePrimitives]) {
    const decrypt = await deriveCipher(secret, otherMessage);
    assert.deepEqual(await decrypt(iv, ciphertext), message);
    await assert.rejects(decrypt(iv, ciphertext.map((byte, index) => byte ^ Number(index === 0))));
  }
});
