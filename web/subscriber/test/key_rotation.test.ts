import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { Grant } from "../src/driver/grant.js";
import { authenticateGrant, createTrust } from "../src/driver/trust.js";
import { GrantSchema } from "../src/generated/streamjury/v1/issuer_pb.js";
import { StreamRouteSchema } from "../src/generated/streamjury/v1/records_pb.js";
import { ServiceKeyEndorsementSchema, TicketSchema } from "../src/generated/streamjury/v1/ticket_pb.js";
import { encodeInteger, hashBytes } from "../src/wire/bytes.js";
import { frameHeaderSize, InvalidFrameError } from "../src/wire/frame.js";
import { ciphertextOffset, streamOffset } from "../src/wire/header.js";
import { encodeSignedBytes, SubscriberKey } from "../src/wire/identity.js";
import { createStream, encodeGrantKeys, encodeTicket } from "../src/wire/ticket.js";
import { Verifier } from "../src/wire/verifier.js";

const networkId = new Uint8Array(32);
const stream = await createStream(networkId, create(StreamRouteSchema));
const [sponsorKey, oldKey, newKey] = await Promise.all([SubscriberKey.generate(), SubscriberKey.generate(), SubscriberKey.generate()]);

async function issueGrant(serviceKey: SubscriberKey, endorser: SubscriberKey, serial: bigint): Promise<Grant> {
  const signature = await endorser.signBytes(encodeSignedBytes("service-key", networkId, serviceKey.publicKey, encodeInteger(serial, 8)));
  const route = create(StreamRouteSchema, {
    serviceKey: serviceKey.publicKey,
    sponsorKey: endorser.publicKey,
    serviceKeyEndorsement: toBinary(ServiceKeyEndorsementSchema, create(ServiceKeyEndorsementSchema, { networkId, serial, signature })),
    publisherKey: new Uint8Array(32),
    relays: [{}],
  });
  const ticket = create(TicketSchema);
  ticket.signature = await serviceKey.signBytes(await encodeTicket(stream, ticket));
  const keysSignature = await serviceKey.signBytes(encodeGrantKeys(stream, ticket, 0n, route));
  return Grant.decode(create(GrantSchema, { networkId, epochMs: 1n, route, ticket, keysSignature }), 0, undefined);
}

for (const [name, pinnedKey] of Object.entries({ sponsor: sponsorKey, service: oldKey })) {
  test(`a pinned ${name} key follows only an endorsed service key, and never returns to the replaced one`, async () => {
    const oldGrant = await issueGrant(oldKey, sponsorKey, 1n);
    const oldTrust = await authenticateGrant(createTrust(pinnedKey.publicKey), oldGrant);
    await assert.rejects(authenticateGrant(oldTrust, await issueGrant(newKey, newKey, 2n)), { reason: "untrusted" });
    const newTrust = await authenticateGrant(oldTrust, await issueGrant(newKey, sponsorKey, 2n));
    await assert.rejects(authenticateGrant(newTrust, oldGrant), { reason: "untrusted" });
  });
}

test("a replaced publisher key is valid only for its own generations", async () => {
  const wire = JSON.parse(readFileSync("../../test/formats/testdata/wire-v3.json", "utf8"));
  const verifier = new Verifier({ ...stream, id: wire.stream_id }, newKey.publicKey, [{ key: oldKey.publicKey, lastGeneration: BigInt(wire.frames.second_batch.generation) }]);
  async function signAndVerify(name: string, key: SubscriberKey): Promise<void> {
    const frame = Uint8Array.from(Buffer.from(wire.frames[name].frame, "hex"));
    const fields = [frame.subarray(0, 1), frame.subarray(streamOffset, ciphertextOffset), await hashBytes(frame.subarray(ciphertextOffset))];
    frame.set(await key.signBytes(encodeSignedBytes("stream-frame.3", networkId, stream.scope, ...fields)), frameHeaderSize);
    await verifier.verifyFrame(frame);
  }
  await signAndVerify("after_restart", newKey);
  await signAndVerify("second_batch", oldKey);
  await assert.rejects(signAndVerify("after_restart", oldKey), InvalidFrameError);
  await assert.rejects(signAndVerify("second_batch", newKey), InvalidFrameError);
});

test("an early grant keeps the ticket until it is due or its service key is replaced", async () => {
  const first = await issueGrant(oldKey, sponsorKey, 1n);
  const early = await issueGrant(oldKey, sponsorKey, 1n);
  assert.equal(early.inheritTicket(first), undefined);
  first.message.renewAtMs = 1n;
  assert.equal(early.inheritTicket(first)?.ticket, first.ticket);
  assert.equal((await issueGrant(newKey, sponsorKey, 2n)).inheritTicket(first), undefined);
});

test("a former publisher key verifies only its own generations", async () => {
  const wire = JSON.parse(readFileSync("../../test/formats/testdata/wire-v3.json", "utf8"));
  const decodeHex = (text: string) => Uint8Array.from(Buffer.from(text, "hex"));
  const scoped = { ...stream, networkId: decodeHex(wire.network_id), id: wire.stream_id, scope: decodeHex(wire.scope) };
  const key = decodeHex(wire.publisher_key).subarray(0, 32);
  const lastGeneration = BigInt(wire.frames.second_batch.generation);
  const replaced = new Verifier(scoped, newKey.publicKey, [{ key, lastGeneration }]);
  assert.equal((await replaced.verifyFrame(decodeHex(wire.frames.second_batch.frame))).hasReplacedKey, true);
  await assert.rejects(replaced.verifyFrame(decodeHex(wire.frames.after_restart.frame)), InvalidFrameError);
  const current = new Verifier(scoped, key, [{ key: new Uint8Array(), lastGeneration }]);
  await assert.rejects(current.verifyFrame(decodeHex(wire.frames.second_batch.frame)), InvalidFrameError);
  assert.equal((await current.verifyFrame(decodeHex(wire.frames.after_restart.frame))).hasReplacedKey, undefined);
});
