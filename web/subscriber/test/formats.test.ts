import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { StreamRouteSchema } from "../src/generated/streamjury/v1/records_pb.js";
import { ReceiptSchema, WithholdingReceiptSchema } from "../src/generated/streamjury/v1/ticket_pb.js";
import { Decrypter } from "../src/wire/batch.js";
import { InvalidFrameError, protocolName, splitFrame } from "../src/wire/frame.js";
import { classifyHeader, decodeHeader } from "../src/wire/header.js";
import { PublicKey, SubscriberKey } from "../src/wire/identity.js";
import { getPositionOrder } from "../src/wire/relay_order.js";
import { getGeneration } from "../src/wire/sequence.js";
import { matchesPattern, parsePattern } from "../src/wire/subject.js";
import { createStream, encodeReceipt, encodeRelease, encodeTicket, encodeWithholdingReceipt, verifyEndorsement } from "../src/wire/ticket.js";
import { Verifier } from "../src/wire/verifier.js";

const readVectors = (name: string) => JSON.parse(readFileSync(`../../test/formats/testdata/${name}`, "utf8"));
const decodeHex = (text: string) => Uint8Array.from(Buffer.from(text, "hex"));

const wire = readVectors("wire-v3.json");
const stream = await createStream(decodeHex(wire.network_id), { sponsorId: wire.sponsor_id, streamId: wire.stream_id, name: wire.stream_name });
const verifier = new Verifier(stream, decodeHex(wire.publisher_key));

test("protocol name and stream scope match", () => {
  assert.deepEqual([protocolName, stream.scope], [wire.protocol, decodeHex(wire.scope)]);
});

const decrypter = new Decrypter(decodeHex(wire.payload_key));
for (const name of Object.keys(wire.frames)) {
  test(`frame ${name} verifies and decrypts`, async () => {
    const expected = wire.frames[name];
    const frame = decodeHex(expected.frame);
    const header = await verifier.verifyFrame(frame);
    const isBatch = expected.messages.length > 0;
    assert.deepEqual(header, {
      type: expected.type,
      isOverlapping: expected.is_overlapping,
      isProvisional: expected.is_provisional,
      uncertainBefore: BigInt(expected.uncertain_before),
      stream: wire.stream_id,
      runId: BigInt(expected.run_id),
      batchNumber: expected.batch_number,
      firstSequence: BigInt(expected.first_sequence),
      messageCount: expected.messages.length,
      previous: BigInt(expected.previous),
      publishedAtMicros: Number(expected.published_at_micros),
      keyId: BigInt(expected.key_id),
      retainedAfter: BigInt(expected.retained_after),
    });
    assert.equal(getGeneration(header.firstSequence), BigInt(expected.generation));
    assert.deepEqual(await verifier.verifyProof(decodeHex(expected.head_proof)), header);
    assert.deepEqual(splitFrame(decodeHex(`${expected.frame}01`)), frame);
    assert.equal(splitFrame(frame.subarray(0, -1)), undefined);
    if (!isBatch) return;
    const messages = await decrypter.decryptBatch(header, frame);
    const encoded = messages.map(({ sequence, subject, payload, isRetained, origin }) => ({
      sequence: String(sequence),
      subject,
      payload: Buffer.from(payload).toString("hex"),
      is_retained: isRetained,
      origin_sequence: String(origin?.sequence ?? 0),
      origin_micros: origin?.publishedAtMicros ?? 0,
    }));
    assert.deepEqual(encoded, expected.messages);
    await assert.rejects(new Decrypter(new Uint8Array(32)).decryptBatch(header, frame), /does not decrypt/);
  });
}

for (const [name, frame] of Object.entries<string>(wire.invalid_frames)) {
  test(`frame ${name} is refused`, () => assert.rejects(verifier.verifyFrame(decodeHex(frame)), InvalidFrameError));
}

test("the route verifies, and no truncated or altered one does", async () => {
  const frame = decodeHex(wire.route_frame);
  const route = await verifier.verifyRoute(frame);
  assert.deepEqual([route?.routeVersion, route?.relays.map(({ address }) => address)], [6n, ["", "relay.example:7400"]]);
  for (let index = 4; index < frame.length; index++) {
    assert.equal(await verifier.verifyRoute(frame.slice(0, index)), undefined);
    assert.equal(await verifier.verifyRoute(frame.map((byte, position) => (position === index ? byte ^ 1 : byte))), undefined);
  }
});

test("every truncated or altered body is refused", async () => {
  const frame = decodeHex(wire.frames.second_batch.frame);
  for (let index = 4; index < frame.length; index++) {
    await assert.rejects(verifier.verifyFrame(frame.slice(0, index)), InvalidFrameError);
    await assert.rejects(verifier.verifyFrame(frame.with(index, frame[index]! ^ 1)), InvalidFrameError);
  }
  assert.throws(() => splitFrame(decodeHex("ff000000")), /unknown frame type 255/);
  assert.throws(() => splitFrame(decodeHex("01ffffff")), /limit is/);
});

test("continuity matches", () => {
  for (const { frame, head, expected } of wire.continuity) {
    assert.equal(classifyHeader(decodeHeader(decodeHex(wire.frames[frame].frame)), BigInt(head)), expected, `${frame} after ${head}`);
  }
});

test("subject patterns match", () => {
  for (const [text, expected] of Object.entries(wire.patterns.matches)) {
    assert.deepEqual(wire.patterns.subjects.filter((subject: string) => matchesPattern(parsePattern(text), subject)), expected);
  }
  for (const text of wire.patterns.invalid) assert.throws(() => parsePattern(text), TypeError, text);
});

test("relay order matches", () => {
  for (const [slot, orders] of Object.entries<number[][]>(readVectors("relay-order-v2.json"))) {
    for (const expected of orders) assert.deepEqual(getPositionOrder(BigInt(slot), expected.length), expected);
  }
});

test("tickets, receipts and releases have the same signatures", async () => {
  const vectors = readVectors("ticket-v3.json");
  const route = fromBinary(StreamRouteSchema, decodeHex(vectors.route));
  const report = fromBinary(ReceiptSchema, decodeHex(vectors.report));
  const receipt = fromBinary(WithholdingReceiptSchema, decodeHex(vectors.withholding_receipt));
  const ticket = receipt.ticket!;
  const ticketStream = await createStream(decodeHex(vectors.network_id), route);
  const pkcs8 = decodeHex(`302e020100300506032b657004220420${vectors.subscriber_seed}`);
  const privateKey = await crypto.subtle.importKey("pkcs8", pkcs8, "Ed25519", false, ["sign"]);
  const key = new SubscriberKey(ticket.subscriberKey, async (signedBytes) => new Uint8Array(await crypto.subtle.sign("Ed25519", privateKey, signedBytes)));

  assert.ok(await new PublicKey(route.serviceKey).verifySignature(await encodeTicket(ticketStream, ticket), ticket.signature));
  assert.deepEqual(await key.signBytes(encodeReceipt(ticketStream, report.ticket!, report)), report.signature);
  assert.deepEqual(await key.signBytes(encodeWithholdingReceipt(ticketStream, ticket, receipt)), receipt.signature);
  assert.deepEqual(await key.signBytes(encodeRelease(ticketStream, ticket)), decodeHex(vectors.release));
  assert.equal(await verifyEndorsement(route, route.sponsorKey), 7n);
  assert.equal(await verifyEndorsement(route, route.serviceKey), undefined);
});
